"""Over the years, honest admins retire many devices."""

import unittest

from signers import Signer, admit, give
from support import ProcessTest, comes_to_hold
from test_after_a_full_subtree import answer
from test_handover_limits import running
from test_passing_on import post


class IdleMeeting(ProcessTest):
    def test_it_stays_short_after_a_restart(self):
        """Each retired device had revoked seven subkeys. One device was there before the retirements, and one joins later."""
        root = self.founder().serve()
        coordinator = Signer.admin_below(root, "north")
        admins = admit(root, [coordinator.enroll("admin", f"north/t{at}") for at in range(100)]) * 7
        retired = admit(root, [admin.enroll() for admin in admins])
        subkeys = admit(root, [device.enroll("subkey") for device in retired * 7])
        give(root, [fact for device, subkey in zip(retired * 7, subkeys, strict=True) for fact in device.revoke(subkey)])
        old = running(root, "old")
        give(root, [fact for admin, device in zip(admins, retired, strict=True) for fact in admin.revoke(device)])
        young = root.sponsor("young").serve()
        for caller, called in [(old, root), (young, root), (young, old)] * 4:
            post(caller, "meetings", address=called.address)
        for device in old, young:
            device.stop()
            device.serve()
        report = post(young, "meetings", address=old.address)
        self.assertLess(report["bytes_sent"] + report["bytes_received"], 10_000, "an idle meeting is long")


class LargeRegion(ProcessTest):
    def test_its_bulletin_clears_all_members(self):
        """Each admin has retired five devices, which is more than the root's bulletin lists."""
        root = self.founder()
        (root.dir / "config.toml").write_text('bulletin_every = "off"\n')
        root.serve()
        coordinator = root.sponsor("coordinator", "--role", "admin", "--scope", "north")
        (coordinator.dir / "config.toml").write_text('bulletin_every = "off"\n')
        coordinator.serve().meet(root)
        admins = Signer.admins_below(coordinator, [f"north/t{at}" for at in range(1000)])
        members = admit(coordinator, [admin.enroll() for admin in admins])
        revokers = admins * 5
        retired = admit(coordinator, [admin.enroll() for admin in revokers])
        give(coordinator, [fact for admin, device in zip(revokers, retired, strict=True) for fact in admin.revoke(device)])
        coordinator.meet(root)
        # Only now do they sign bulletins, so every one is about the whole region.
        for device in root, coordinator:
            device.stop()
            (device.dir / "config.toml").write_text('bulletin_every = "6h"\n')
            device.serve()

        def ask(key):
            return answer(root, f"trusted?key={key.key}&news_within=72h")

        # The root's own bulletin clears most of them before the coordinator's has come.
        comes_to_hold(lambda: coordinator.meet(root) or all(ask(member) == "trusted" for member in members))
        self.assertEqual(set(map(ask, members)), {"trusted"})


if __name__ == "__main__":
    unittest.main()
