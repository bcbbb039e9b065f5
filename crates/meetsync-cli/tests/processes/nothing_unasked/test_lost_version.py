"""A named version is held against a roster that the device knows it has lost."""

import shutil
import unittest

from support import ProcessTest

TEAM = "north/water"
SIGN = "--even-if-stale", "--yes"


class LostVersion(ProcessTest):
    def test_that_version_and_a_lower_one_are_refused(self):
        root = self.founder()
        alma = root.sponsor("alma", "--role", "admin", "--scope", "north")
        x, y = (alma.sponsor(name).key for name in "xy")
        alma.ok("roster", "sign", TEAM, x, y, *SIGN)
        alma.meet(root.serve())
        shutil.copytree(alma.dir / "store", self.home / "backup")
        alma.serve().meet(root)
        alma.ok("roster", "sign", TEAM, "--version", 3, x, *SIGN)
        alma.stop()
        shutil.rmtree(alma.dir / "store")
        shutil.copytree(self.home / "backup", alma.dir / "store")
        alma.serve().run("meet", root.address)

        def post(version):
            return alma.api("POST", "/v1/rosters", {"team": TEAM, "version": version, "members": [y], "even_if_stale": True})

        for version, instead, kept_in in (3, 1, [x]), (2, 3, []):
            status, reply = post(version)
            outcome = {"team": TEAM, "instead": instead, "let_in": [], "kept_in": kept_in, "left_out": []}
            self.assertEqual((status, reply.get("error", {}).get("not_in_force")), (400, outcome))
        self.assertEqual(post(4)[0], 200)


if __name__ == "__main__":
    unittest.main()
