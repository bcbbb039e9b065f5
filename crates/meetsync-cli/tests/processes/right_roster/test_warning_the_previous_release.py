"""What a device of release 0.2.0 answers on the word of a depot that knows that it has lost a removal."""

import shutil
import unittest

from releases import Release020, needs_0_2_0
from support import YES, ProcessTest
from test_previous_release import TEAM


@needs_0_2_0
class AnOldGate(ProcessTest):
    def test_it_does_not_allow_the_removed_member(self):
        root = self.founder()
        alma, depot, member = root.sponsor("alma", "--role", "admin"), root.sponsor("depot"), root.sponsor("member").key
        root.serve().ok("roster", "add", TEAM, member, "--new-team", "--even-if-stale")
        root.ok("roster", "add", "south", member, "--new-team", "--even-if-stale")
        gate = Release020(self, "gate")
        request = gate.ok("join", root.ok("invite")["invitation"])["request"]
        gate.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        for device in alma, depot, gate:
            device.meet(root)
        shutil.copytree(depot.dir / "store", self.home / "backup")
        alma.ok("roster", "remove", TEAM, member, "--even-if-stale", "--yes")
        depot.meet(alma.serve())
        alma.stop()
        shutil.rmtree(depot.dir / "store")
        shutil.copytree(self.home / "backup", depot.dir / "store")
        depot.serve().meet(root)
        self.assertIn("fact_awaited", depot.run("--json", "check", member, "--team", TEAM).stdout)
        gate.serve().meet(depot)
        self.assertEqual(gate.run("check", member, "--team", "south").returncode, YES)
        self.assertIn("not_agreed", gate.run("--json", "check", member, "--team", TEAM).stdout)


if __name__ == "__main__":
    unittest.main()
