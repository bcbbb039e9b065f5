"""Revoked thieves have left junk with a tight carrier, which then meets a tablet on a poor link."""

import contextlib
import socket
import threading
import unittest

from test_cut_off_room import FallenTeam
from test_passing_on import PassingOn, post, revocations, yeses
from test_kept_in_repair import enroll

# What 3 s at 60 kbit/s carry after the first round trips.
LINK_BYTES = 16_000


def carry(source, sink):
    left = LINK_BYTES
    with contextlib.suppress(OSError):
        while left and (data := source.recv(left)):
            sink.sendall(data)
            left -= len(data)
        sink.shutdown(socket.SHUT_WR)
        while source.recv(LINK_BYTES):
            pass


def meet_briefly(caller, peer):
    host, port = peer.address.rsplit(":", 1)

    def relay():
        with door.accept()[0] as near, socket.create_connection((host, int(port))) as far:
            back = threading.Thread(target=carry, args=(far, near), daemon=True)
            back.start()
            carry(near, far)
            back.join()

    with socket.create_server((host, 0)) as door:
        link = threading.Thread(target=relay, daemon=True)
        link.start()
        post(caller, "meetings", address=f"{host}:{door.getsockname()[1]}")
        link.join(60)


class TightCarrier(PassingOn):
    def assert_all_cross(self, has_junk):
        self.set_up(lost=20, junk=70)
        other = self.root.sponsor("other", "--role", "admin").serve()
        thieves = {self.thief: self.made_up, other: enroll(other, 70)}
        for device in other, self.thief, other:
            device.meet(self.root)
        junk = {thief: revocations(thief, puppets) for thief, puppets in thieves.items()}
        for device in self.carrier, self.tablet:
            device.meet(self.root)
        for thief in thieves:
            self.root.ok("revoke", thief.key, "--yes")
        for device in self.carrier, self.tablet:
            device.meet(self.root)

        self.carrier.stop()
        settings = self.carrier.dir / "config.toml"
        settings.write_text(settings.read_text().replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
        self.carrier.serve()
        if has_junk:
            for thief, facts in junk.items():
                post(thief, "facts", facts=facts)
                thief.run("meet", self.carrier.address)
        post(self.carrier, "facts", facts=revocations(self.root, self.lost))

        for _ in range(3):
            meet_briefly(self.carrier, self.tablet)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "stored revocations stayed behind")

    def test_control_the_thieves_do_not_call(self):
        self.assert_all_cross(has_junk=False)

    def test_revoked_thieves_junk_holds_up_no_stored_revocation(self):
        self.assert_all_cross(has_junk=True)


def make_tight(device):
    device.stop()
    settings = device.dir / "config.toml"
    settings.write_text(settings.read_text().replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
    device.serve()


class PlantedBeforeTheFall(PassingOn):
    def assert_all_cross(self, has_junk):
        self.set_up(lost=20, junk=0)
        deputy = self.thief
        for number in range(5):
            deputy = deputy.sponsor(f"deputy{number}", "--role", "admin").serve()
        for device in deputy, self.thief, self.carrier, self.tablet:
            device.meet(self.root)
        make_tight(self.carrier)
        puppets = enroll(deputy, 70)
        deputy.meet(self.thief)
        if has_junk:
            post(self.thief, "facts", facts=revocations(self.thief, puppets))
            for _ in range(2):
                self.thief.run("meet", self.carrier.address)
        fall = revocations(self.root, [self.thief.key])
        post(self.tablet, "facts", facts=fall)
        post(self.carrier, "facts", facts=fall + revocations(self.root, self.lost))
        meet_briefly(self.carrier, self.tablet)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "stored revocations stayed behind")

    def test_control_the_thief_does_not_call(self):
        self.assert_all_cross(has_junk=False)

    def test_junk_about_puppets_that_the_carrier_does_not_know(self):
        self.assert_all_cross(has_junk=True)


class SecondSponsor(FallenTeam):
    def assert_all_cross(self, count):
        lost = self.add_to_team(count)
        self.spread()
        facts = self.revocations(lost)
        self.depose()
        make_tight(self.depot)
        self.call(self.carrier, facts)
        peer = self.root.sponsor("peer").serve()
        self.enroll(self.root, lost)
        peer.meet(self.root)
        self.assertEqual(yeses(peer, lost), count)
        peer.run("meet", self.depot.address)
        self.assertEqual(yeses(peer, lost), 0, "some stayed with the carrier")

    def test_control_four_keys(self):
        self.assert_all_cross(4)

    def test_more_than_four_keys_that_are_cut_off_at_the_carrier(self):
        self.assert_all_cross(12)


if __name__ == "__main__":
    unittest.main()
