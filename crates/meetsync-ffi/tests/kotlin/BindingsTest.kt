// The bindings, as a Kotlin app uses them. `Link` and `meetOver` come from docs/bindings.md.

import java.io.File
import java.nio.file.Files
import java.security.KeyPairGenerator
import java.util.concurrent.CompletableFuture
import java.util.concurrent.FutureTask
import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import org.meetsync.*

/** Only so that a broken build fails instead of hanging. */
const val GIVE_UP_SECONDS = 120L

fun main() {
    val tests = listOf(
        Network::revocationCrosses, Network::subtreeFills, Network::guardiansRevoke, Network::ownerIsAsked,
        Network::keyStoreSigns, Network::errorsAreTyped, Network::requestIsGoodOnce,
        Network::adminLooksAround,
    )
    for (test in tests) {
        Network().use(test)
        println("${test.name} ... ok")
    }
    println("kotlin: ${tests.size} passed, 0 failed")
}

fun Network.revocationCrosses() {
    val (carrier, phone, tablet) = List(3) { join() }
    root.signRoster("north/t1", listOf(phone.key(), tablet.key()), evenIfStale = true)
    check(thrown<MeetsyncException.Stale> { phone.isTrusted(tablet.key()) }.why == Staleness.NotCaughtUp)
    meet(phone, root)
    check(phone.isAllowed(tablet.key(), "north/t1"))
    check(phone.verdict(tablet.key(), "north/t1").run { yes && witness == root.key() })
    check(phone.rosterInForce("north/t1").run { roster?.version == 1uL && witness == root.key() })

    val events = LinkedBlockingQueue<Event>()
    phone.subscribe(object : EventListener {
        override fun onEvent(event: Event) = events.put(event)
    })
    check(events.poll(GIVE_UP_SECONDS, TimeUnit.SECONDS) is Event.Fresh)
    val revocation = root.revoke(root.planRevocation(tablet.key()))
    meet(root, carrier)
    val reports = meet(carrier, phone)
    check(reports.all { it.outcome == Outcome.COMPLETE } && reports[1].factsReceived == 2uL) { reports }
    check(phone.arrivals().facts.any { (it.content as? Content.Notice)?.key == tablet.key() })
    check(events.poll(GIVE_UP_SECONDS, TimeUnit.SECONDS) == Event.KeyRevoked(tablet.key(), root.key(), revocation.id))
    check(!phone.isTrusted(tablet.key()) && !phone.isAllowed(tablet.key(), "north/t1"))
    check(phone.fact(revocation.id)!!.encoded.contentEquals(revocation.encoded))
    check(meet(tablet, phone)[0].outcome == Outcome.REFUSED)
    check(tablet.status().standing == Standing.REVOKED)
}

fun Network.adminLooksAround() {
    val (phone, tablet) = List(2) { join() }
    val keys = listOf(phone.key(), tablet.key()).sorted()
    root.signRoster("north/t1", keys, evenIfStale = true)
    val first = root.listDevices(limit = 1u)
    check(first.devices.single().key == root.key() && !first.complete)
    check(root.listDevices(start = first.next).devices.map { it.key } == keys)
    check(root.listTeams("north").teams.single().roster?.members == keys)
    check(root.search("spare", mapOf("Spare tablet" to tablet.key())).keys == root.summaries(listOf(tablet.key())))
    check(root.search("t1").teams == listOf("north/t1"))
    check(root.teamView("north/t1").members.map { it.key } == keys)
    check(root.previewRevocation(root.key()).run { falling.keys.sorted() == keys && rosters.single().after == null })

    root.revoke(root.planRevocation(tablet.key()))
    check(root.listRevocations().revocations.single().revoked.standing == Standing.REVOKED)
    check(root.reach().single().yetToMeet == listOf(phone.key()))
    meet(phone, root)
    check(root.reach(tablet.key()).single().run { reached.single().key == phone.key() && yetToMeet.isEmpty() })
    check(phone.coverage().allTeams?.witness == root.key())
    check(root.successorRoster("north/t1", phone.key(), root.key()).members == listOf(root.key()))
    check(root.cutOff("north").isEmpty() && root.droppedFrom("north/t1", keys).isEmpty())
    check(phone.audit().run { disagreements.isEmpty() && verdictsDigest == root.audit().verdictsDigest })
}

fun Network.subtreeFills() {
    val (phone, admin) = join(settings = Settings(regionAllowanceBytes = 2000u)) to join(role = Role.ADMIN)
    root.addFacts(List(30) { admin.signRoster("north/t1", listOf(), evenIfStale = true).encoded })
    val report = meet(phone, root)[0]
    check(report.outcome == Outcome.PARTIAL && report.unsettled == listOf(admin.key())) { report }
    check(phone.status().run { confirmed && allowances.single().key == admin.key() })
    check(thrown<MeetsyncException.Stale> { phone.roster("north/t1") }.why == Staleness.NotAgreed(admin.key()))
    root.raiseAllowance(admin.key(), 1u, evenIfStale = true)
    meet(phone, root)
    check(phone.roster("north/t1")?.version == 30uL)
}

fun Network.guardiansRevoke() {
    val (first, second) = List(2) { join() }
    val admin = join(role = Role.ADMIN, guardians = Guardians(listOf(first.key(), second.key()), 2u))
    meet(first, root)
    val plan = first.planRevocation(admin.key())
    check(thrown<MeetsyncException.Refused> { first.revoke(plan) }.code == "unauthorised")
    val revocation = first.revoke(plan, listOf(second.cosign(plan)))
    check(root.addFacts(listOf(revocation.encoded)) == listOf(Intake.Stored))
    check(root.explain(admin.key()).revocation?.authority == Authority.GUARDIANS)
}

fun Network.ownerIsAsked() {
    val (phone, standby) = join() to join(role = Role.ADMIN)
    meet(phone, root)
    val invitation = Invitation.read(standby.invite())
    fun owner(answer: Boolean) = object : Owner {
        override fun agrees(sponsor: Key, guardians: Guardians) = answer && sponsor == standby.key()
    }
    check(thrown<MeetsyncException.NoConsent> { phone.consent(invitation, owner(false)) }.why == ConsentRefusal.NOT_AGREED)
    val consent = phone.consent(invitation, owner(true))
    meet(standby, root)
    check(thrown<MeetsyncException.KnownKey> { standby.enroll(consent, Role.DEVICE) }.standing == Standing.TRUSTED)
    standby.enroll(consent, Role.DEVICE, evenIfStale = true, evenIfKnown = true)
}

fun Network.keyStoreSigns() {
    val store = JvmKey()
    val admin = join(Signer.fromKeyStore(store), Role.ADMIN)
    store.isLocked = true
    check(meet(admin, root).all { it.outcome == Outcome.COMPLETE })
    check("locked" in thrown<MeetsyncException.Signing> { admin.signRoster("north/t1", listOf()) }.reason)
    store.isLocked = false
    val roster = admin.signRoster("north/t1", listOf(admin.key()))
    meet(root, admin)
    check(root.roster("north/t1")?.id == roster.id)
}

fun Network.requestIsGoodOnce() {
    val (depot, phone) = List(2) { join() }
    root.signRoster("north/t1", listOf(phone.key()), evenIfStale = true)
    val request = phone.signRequest(depot.key(), depot.challenge(), "north/t1", "20 blankets".toByteArray())
    thrown<MeetsyncException.Stale> { depot.verifyRequest(request, "north/t1") }
    meet(depot, root)
    check(depot.verifyRequest(request, "north/t1").run { signer == phone.key() && String(body) == "20 blankets" })
    check(thrown<MeetsyncException.Denied> { depot.verifyRequest(request, "north/t1") }.why == Denial.REPLAYED)
}

fun Network.errorsAreTyped() {
    thrown<MeetsyncException.InvalidArgument> { root.isTrusted("not hex") }
    thrown<MeetsyncException.UnknownKey> { root.planRevocation("0".repeat(64)) }
    root.shutDown()
    thrown<MeetsyncException.ShutDown> { root.status() }
}

inline fun <reified E : Exception> thrown(call: () -> Unit): E {
    val thrown = runCatching(call).exceptionOrNull()
    return thrown as? E ?: error("expected ${E::class.simpleName}, but got $thrown")
}

/** A key that the JVM's own provider holds. */
class JvmKey : KeyStore {
    private val pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair()
    var isLocked = false

    override fun publicKey() = pair.public.encoded.takeLast(32).toByteArray()

    override fun sign(message: ByteArray): ByteArray {
        check(!isLocked) { "the phone is locked" }
        return java.security.Signature.getInstance("Ed25519").apply { initSign(pair.private); update(message) }.sign()
    }
}

/** A new network, in a temporary folder. */
class Network : AutoCloseable {
    private val home = Files.createTempDirectory("meetsync").toFile()
    // One is signed some time after a meeting, and tests count facts.
    private val noBulletins = Settings(bulletinEvery = java.time.Duration.ZERO)
    val root = Device.found(File(home, "root").path, Signer.fromSeed(randomSeed()), settings = noBulletins)
    private val devices = mutableListOf(root)

    fun join(
        signer: Signer = Signer.fromSeed(randomSeed()),
        role: Role = Role.DEVICE,
        guardians: Guardians? = null,
        settings: Settings? = noBulletins,
    ): Device {
        root.enroll(signer.consent(root.network(), root.key(), guardians), role, "north", evenIfStale = true)
        return Device.join(File(home, signer.key()).path, signer, root.credentials(signer.key()), settings).also(devices::add)
    }

    fun meet(dialer: Device, listener: Device): List<Report> {
        val (a, b) = List(2) { Radio() }
        a.peer = b
        b.peer = a
        val other = FutureTask { listener.meetOver(b, Side.LISTENER) }
        thread(isDaemon = true, block = other::run)
        val reports = listOf(dialer.meetOver(a, Side.DIALER), other.get())
        check(maxOf(a.longestPacket, b.longestPacket) == 185)
        return reports
    }

    override fun close() {
        devices.forEach(Device::shutDown)
        home.deleteRecursively()
    }
}

/** One end of a link in memory. */
class Radio : Link {
    lateinit var peer: Radio
    var longestPacket = 0
    private val handlers = CompletableFuture<Pair<(ByteArray) -> Unit, () -> Unit>>()

    override fun listen(onPacket: (ByteArray) -> Unit, onClosed: () -> Unit) {
        handlers.complete(onPacket to onClosed)
    }

    override fun send(packet: ByteArray): Boolean {
        longestPacket = maxOf(longestPacket, packet.size)
        peer.handlers.get().first(packet)
        return true
    }

    override fun close() = peer.handlers.get().second()
}
