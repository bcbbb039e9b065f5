// The part of the transport that needs no Android, with real meetings, on a desktop JVM.
package org.meetsync.bluetooth

import java.io.IOException
import java.nio.file.Files
import java.util.concurrent.FutureTask
import kotlin.concurrent.thread
import org.meetsync.*

fun main() {
    for (mtu in listOf(DEFAULT_MTU, 185, 517)) factsAndARevocationCross(mtu)
    aDroppedLinkKeepsWhatCrossed()
    creditFollowsTheProfile()
    aPeerBeyondItsCreditIsDisconnected()
    theEndStopsAWaitForCredit()
    anAdvertisementGoesOnAfterEachCallerUntilItsLifeIsOver()
    println("android: 8 passed, 0 failed")
}

fun factsAndARevocationCross(mtu: Int) = Network().use {
    val report = it.meet(mtu)
    check(report.outcome == Outcome.COMPLETE && report.factsReceived > 300u) { report }
    check(!it.phone.isTrusted(it.stolen) && it.phone.roster("t300") != null)
    check(it.longestPacket == minOf(mtu - 3, 512))
}

fun aDroppedLinkKeepsWhatCrossed() = Network().use {
    val report = it.meet(185, dropAfterPackets = 80)
    check(report.outcome == Outcome.CUT && it.phone.explain(it.stolen).revocation != null) { report }
    check(it.meet(185).outcome == Outcome.COMPLETE)
}

fun creditFollowsTheProfile() {
    val sent = mutableListOf<List<Byte>>()
    val link = GattLink(517, { sent.add(it.toList()) }, {})
    for (size in listOf(500, 500, 500, 500, 47, 11)) {
        check(sent.isEmpty())
        link.onPacket(ByteArray(1 + size))
        link.read()
    }
    check(sent == listOf(listOf<Byte>(32))) { sent }
    link.onPacket(ByteArray(1 + 54))
    link.read()
    link.write(byteArrayOf(7))
    check(sent.last() == listOf<Byte>(1, 7)) { "the remainder of 10 bytes was not kept" }
}

fun aPeerBeyondItsCreditIsDisconnected() {
    var isConnected = true
    val link = GattLink(517, {}, { isConnected = false })
    repeat(32) { link.onPacket(ByteArray(1 + 256)) }
    check(isConnected)
    link.onPacket(ByteArray(1 + 1))
    check(!isConnected)
}

fun theEndStopsAWaitForCredit() {
    val link = GattLink(517, {}, {})
    link.write(ByteArray(8192))
    GattLink(517, link::onPacket, {}).end()
    check(untilClosed { link.write(ByteArray(1)) } == null)
}

fun anAdvertisementGoesOnAfterEachCallerUntilItsLifeIsOver() {
    var now = 5000L
    val durations = mutableListOf<Int>()
    val advertisement = Advertisement({ now }) { durations.add(it) }
    val resumed = listOf(1000, 298_999, 1, 60_000).map { now += it; advertisement.resume() }
    check(resumed == listOf(true, true, false, false) && durations == listOf(29_900, 1)) { durations }
}

/** An admin that holds 300 rosters and a revocation, and a phone that lacks them. */
class Network : AutoCloseable {
    private val home = Files.createTempDirectory("meetsync").toFile()
    private val admin = Device.found("$home/admin", Signer.fromSeed(randomSeed()))
    val phone = enroll().let { Device.join("$home/phone", it, admin.credentials(it.key())) }
    val stolen = enroll().key()
    var longestPacket = 0

    init {
        for (team in 1..300) admin.signRoster("t$team", listOf(phone.key()), evenIfStale = true)
        admin.revoke(admin.planRevocation(stolen))
    }

    private fun enroll() = Signer.fromSeed(randomSeed()).also {
        admin.enroll(it.consent(admin.network(), admin.key()), Role.DEVICE, evenIfStale = true)
    }

    fun meet(mtu: Int, dropAfterPackets: Int = Int.MAX_VALUE): Report {
        val links = mutableListOf<GattLink>()
        var packets = 0
        for (peer in listOf(1, 0)) {
            fun send(packet: ByteArray) = synchronized(this) {
                if (++packets > dropAfterPackets) throw IOException("out of range")
                longestPacket = maxOf(longestPacket, packet.size)
                links[peer].onPacket(packet)
            }
            links.add(GattLink(mtu, ::send) { links[peer].close() })
        }
        val listening = FutureTask { admin.meetOver(links[1], Side.LISTENER) }
        thread(block = listening::run)
        return phone.meetOver(links[0], Side.DIALER).also { listening.get() }
    }

    override fun close() {
        listOf(admin, phone).forEach(Device::shutDown)
        home.deleteRecursively()
    }
}
