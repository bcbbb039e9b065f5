"""A device has had no room for a subtree's facts. What it answers there once it has room again."""

import os
import unittest

from signers import Signer, admit, give
from support import ProcessTest
from test_handover_limits import TEAM
from test_passing_on import post

ALLOWANCE = 400_000


def strangers(count):
    return [os.urandom(32).hex() for _ in range(count)]


def answer(device, question):
    """The answer, or the reason for the refusal."""
    reply = device.api("GET", f"/v1/{question}")[1]
    return reply.get("answer") or reply["error"]["stale"]["reason"]


class FullTeam(ProcessTest):
    """The depot and the carrier allow a team little. The root is the witness, and never gets what the carrier brings."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.admin = Signer.admin_below(self.root, TEAM)
        self.carrier, self.depot = map(self.root.sponsor, ("carrier", "depot"))
        for device in self.carrier, self.depot:
            (device.dir / "config.toml").write_text(f"team_allowance_bytes = {ALLOWANCE}\n")
            device.serve().meet(self.root)

    def fill(self):
        """Ever smaller rosters, so that no room is left for any further one."""
        sizes = [500] * 40 + [0] * 600
        junk = [self.admin.roster(f"{TEAM}/junk", version, strangers(size)) for version, size in enumerate(sizes, 1)]
        for device in self.root, self.carrier, self.depot:
            give(device, junk)

    def raise_allowance(self):
        self.root.ok("allowance", "raise", self.admin.key, 100, "--even-if-stale")
        for _ in range(2):
            post(self.depot, "meetings", address=self.root.address)


class HeldBackRemoval(FullTeam):
    def assert_no_yes(self, later_teams):
        (member,) = admit(self.root, [self.admin.enroll()])
        give(self.root, [self.admin.roster(TEAM, 1, [member.key])])
        self.carrier.meet(self.root), self.depot.meet(self.root)
        self.assertEqual(answer(self.depot, question := f"allowed?key={member.key}&team={TEAM}"), "allowed")
        self.fill()
        # Each declines a roster of the other's, and so knows that the subtree is full.
        for device in self.carrier, self.depot:
            give(device, [self.admin.roster(f"{TEAM}/{device.dir.name}", 1, strangers(10))])
        for caller, called in (self.depot, self.carrier), (self.carrier, self.depot):
            post(caller, "meetings", address=called.address)
        give(self.carrier, [self.admin.roster(TEAM, 2, strangers(10))])
        # With a small difference, the search would find the removal at once.
        give(self.depot, [self.admin.roster(f"{TEAM}/own", version, []) for version in range(1, 3000)])
        later = [self.admin.roster(f"{TEAM}/{at}", version, strangers(1)) for version in (1, 2, 3) for at in range(later_teams)]
        for device in self.root, self.carrier, self.depot:
            give(device, later)
        post(self.depot, "meetings", address=self.carrier.address)
        self.raise_allowance()
        self.assertNotEqual(answer(self.depot, question), "allowed", "a yes for a removed member")

    def test_control_the_removal_is_the_carriers_latest_roster(self):
        self.assert_no_yes(later_teams=0)

    def test_the_depot_holds_the_carriers_latest_rosters_already(self):
        self.assert_no_yes(later_teams=120)


class AwaitedRevocations(FullTeam):
    def assert_no_yes(self, is_damaged):
        """A peer names only 256 revoked keys of a full subtree."""
        self.carrier.meet(self.root)
        self.fill()
        lost = admit(self.carrier, [self.admin.enroll() for _ in range(300)])
        give(self.carrier, [fact for key in lost for fact in self.admin.revoke(key)])
        post(self.depot, "meetings", address=self.carrier.address)
        self.depot.stop()
        copies = list(self.depot.dir.rglob("awaited*"))
        self.assertTrue(copies)
        for copy in copies if is_damaged else ():
            copy.write_bytes(b"\xff" * copy.stat().st_size)
        self.depot.serve()
        admit(self.root, lost)
        self.raise_allowance()
        self.assertEqual(answer(self.depot, f"trusted?key={self.root.key}"), "trusted")
        self.assertEqual(sum(answer(self.depot, f"trusted?key={key.key}") == "trusted" for key in lost), 0, "a yes for a revoked key")

    def test_control_the_list_outlasts_a_restart(self):
        self.assert_no_yes(is_damaged=False)

    def test_no_copy_of_the_list_can_be_read(self):
        self.assert_no_yes(is_damaged=True)


class FullRegionOnAPhone(ProcessTest):
    def assert_it_answers_after_a_compaction(self, last):
        root = self.founder().serve()
        coordinator = Signer.admin_below(root, "north")
        admins = admit(root, [coordinator.enroll("admin", f"north/t{at}") for at in range(4)])
        phone, request = root.request("phone", "--keep", "south")
        phone.ok("accept", root.ok("enroll", request, "--scope", "south", "--even-if-stale", "--yes")["welcome"])
        (phone.dir / "config.toml").write_text(f'keep = ["south"]\nregion_allowance_bytes = {ALLOWANCE}\n')
        phone.serve()

        def ask():
            return {answer(phone, f"allowed?key={admin.key}&team={admin.scope}") for admin in admins}

        for version in range(1, last + 1):
            give(root, [admin.roster(admin.scope, version, [admin.key, *strangers(200)]) for admin in admins])
            post(phone, "meetings", address=root.address)
        phone.ok("compact", "--yes")
        for _ in range(3):
            post(phone, "meetings", address=root.address)
        self.assertEqual(ask(), {"allowed"})

    def test_control_it_has_declined_nothing(self):
        self.assert_it_answers_after_a_compaction(last=3)

    def test_it_has_declined_versions_that_are_replaced_since(self):
        self.assert_it_answers_after_a_compaction(last=25)


if __name__ == "__main__":
    unittest.main()
