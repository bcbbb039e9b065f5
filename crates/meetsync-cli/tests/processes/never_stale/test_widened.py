"""A device that is widened has to catch up again, but is not new."""

import unittest

from support import STALE, YES, ProcessTest


class Widened(ProcessTest):
    def test_its_sponsors_old_snapshot_does_not_end_the_wait_for_a_second_word(self):
        root = self.founder().serve()
        thief = root.sponsor("thief", "--scope", "south")
        phone, request = root.request("phone", "--keep", "north")
        phone.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", "north")["welcome"])
        for device in thief, phone:
            device.run("meet", root.address)
        root.ok("snapshot", self.home / "stick")
        root.ok("revoke", thief.key, "--yes")
        # This counts as a boot, after which the disk may be an old image.
        (phone.dir / "store/seal").chmod(0o600)
        (phone.dir / "config.toml").write_text('keep = [""]\n')
        phone.ok("provision", self.home / "stick")
        phone.serve().meet(thief.serve())
        self.assertEqual([phone.run("check", one.key).returncode for one in (root, thief)], [YES, STALE])


if __name__ == "__main__":
    unittest.main()
