// The bindings, as a Swift app uses them: meetings, a typed error and a callback.

import Foundation
import Meetsync

func check(_ holds: Bool, line: UInt = #line) {
    if !holds { fatalError("this does not hold", line: line) }
}

/// Stands in for a radio.
func meet(_ dialer: Device, _ listener: Device) throws -> Report {
    let a = try dialer.meet(side: .dialer, packetBytes: 185)
    let b = try listener.meet(side: .listener, packetBytes: 185)
    let both = DispatchGroup()
    for (meeting, peer) in [(a, b), (b, a)] {
        DispatchQueue(label: "radio").async(group: both) {
            while let packet = meeting.nextPacket() { peer.receive(bytes: packet) }
            peer.linkClosed()
        }
    }
    both.wait()
    _ = b.finish()
    return a.finish()
}

final class Alerts: EventListener {
    let expected: Key
    let revoked = DispatchSemaphore(value: 0)

    init(expected: Key) { self.expected = expected }

    func onEvent(event: Event) {
        if case .keyRevoked(expected, _, _) = event { revoked.signal() }
    }
}

let home = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString).path
try FileManager.default.createDirectory(atPath: home, withIntermediateDirectories: false)
let admin = try Device.found(folder: "\(home)/admin", signer: .fromSeed(seed: randomSeed()))

func join(_ name: String) throws -> Device {
    let signer = try Signer.fromSeed(seed: randomSeed())
    let consent = try signer.consent(network: admin.network(), sponsor: admin.key())
    _ = try admin.enroll(consent: consent, role: .device, evenIfStale: true)
    return try Device.join(folder: "\(home)/\(name)", signer: signer, credentials: admin.credentials(key: consent.key))
}

let (phone, tablet) = try (join("phone"), join("tablet"))
do {
    _ = try phone.isTrusted(key: tablet.key())
    check(false)
} catch MeetsyncError.Stale(let why, _) {
    check(why == .notCaughtUp)
}

for team in 1...300 {
    _ = try admin.signRoster(team: "north/t\(team)", members: [tablet.key()], evenIfStale: true)
}
let report = try meet(phone, admin)
check(report.outcome == .complete && report.factsReceived > 300)
check(try phone.isAllowed(key: tablet.key(), team: "north/t300"))

let alerts = Alerts(expected: tablet.key())
let subscription = try phone.subscribe(listener: alerts)
_ = try admin.revoke(plan: admin.planRevocation(key: tablet.key()))
check(try meet(admin, phone).outcome == .complete)
// The limit is only so that a broken build fails instead of hanging.
check(alerts.revoked.wait(timeout: .now() + 120) == .success)
check(try !phone.isTrusted(key: tablet.key()))
check(try meet(tablet, phone).outcome == .refused)

for device in [admin, phone, tablet] { device.shutDown() }
try FileManager.default.removeItem(atPath: home)
print("Swift ran three meetings: \(report.factsReceived) facts and a revocation crossed, and the revoked key was refused.")
