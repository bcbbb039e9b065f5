"""A list leaves out nothing that the device holds, and claims nothing that it cannot know."""

import csv
import io
import shutil
import unittest

from support import STALE, ProcessTest, comes_to_hold

TEAM = "north/water"
SIGN = "--even-if-stale", "--yes"


class Network(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.alma = self.root.sponsor("alma", "--role", "admin", "--scope", "north").serve()
        self.depot = self.root.sponsor("depot").serve()
        self.gather(self.alma, self.depot)

    def gather(self, *devices):
        for device in devices * 2:
            device.meet(self.root)


class Behind(Network):
    def test_a_stale_device_calls_nothing_complete(self):
        tablet = self.alma.sponsor("tablet").key
        self.gather(self.alma)

        def said():
            return self.alma.api("GET", f"/v1/later-keys?key={tablet}")[1]["is_complete"], self.alma.ok("list", "devices").get("gap")

        self.assertEqual(said(), (True, None))
        self.alma.stop()
        config = self.alma.dir / "config.toml"
        lines = [line for line in config.read_text().splitlines() if not line.startswith(("stale_after", "meet_every", "find_peers"))]
        config.write_text("\n".join([*lines, 'stale_after = "3s"', 'meet_every = "1s"', "find_peers = false", ""]))
        self.alma.serve().meet(self.root)
        self.root.stop()
        self.assertTrue(comes_to_hold(lambda: self.alma.ok("status")["stale"]))
        self.assertEqual(said(), (False, "behind"))
        self.assertIn("may have a NEW KEY", self.alma.run("revoke", tablet, "--yes").stdout)

    def test_nor_does_one_that_has_lost_a_roster(self):
        member = self.alma.sponsor("member", "--team", TEAM, "--new-team").key
        self.gather(self.alma, self.depot)
        self.alma.stop()
        shutil.copytree(self.alma.dir / "store", self.home / "backup")
        self.gather(self.alma.serve())
        self.alma.ok("roster", "remove", TEAM, member, *SIGN)
        self.alma.stop()
        shutil.rmtree(self.alma.dir / "store")
        shutil.copytree(self.home / "backup", self.alma.dir / "store")
        self.gather(self.alma.serve())
        self.alma.meet(self.depot)
        self.assertEqual(self.alma.run("check", member, "--team", TEAM).returncode, STALE)
        for command in ("roster", "history", TEAM), ("list", "teams"), ("list", "devices"):
            self.assertEqual(self.alma.ok(*command).get("gap"), "behind")


class Held(Network):
    def test_a_revocation_whose_enrollment_has_not_come(self):
        tablet = self.alma.sponsor("tablet").key
        self.alma.ok("revoke", tablet, "--yes")
        self.depot.ok("import", self.alma.ok("export", "--urgent")["bundle"])
        self.assertEqual([one["revoked"]["key"] for one in self.depot.ok("list", "revocations")["revocations"]], [tablet])

    def test_a_team_outside_the_listed_scope(self):
        self.alma.sponsor("tablet", "--scope", TEAM, "--team", TEAM, "--new-team")
        self.alma.ok("roster", "sign", "north/clinic", "tablet", *SIGN)
        listed = self.alma.run("list", "devices", "--scope", TEAM, "--csv").stdout
        self.assertEqual([row["teams"] for row in csv.DictReader(io.StringIO(listed))], [f"north/clinic {TEAM}"])

    def test_a_cut_off_team_below_a_district(self):
        district = self.alma.sponsor("district", "--role", "admin", "--scope", "north/lake")
        for name in "water", "clinic":
            district.sponsor(name, "--role", "admin", "--scope", f"north/lake/{name}")
        district.ok("revoke", "water", "--yes")
        district.meet(self.root)
        [region] = [one for one in self.root.ok("fleet")["regions"] if one["region"] == "north"]
        self.assertEqual(region["cut_off"], ["north/lake/water"])
        self.assertEqual([one["team"] for one in region["teams"]], ["north/lake", "north/lake/clinic"])

    def test_reach_after_a_compaction(self):
        self.alma.sponsor("tablet")
        driver, later = self.root.sponsor("driver").serve(), self.root.sponsor("later").key
        self.gather(self.alma, driver, self.depot)
        self.root.ok("revoke", self.alma.key, "--yes")
        driver.meet(self.root), driver.meet(self.depot)
        self.root.ok("revoke", later, "--yes")
        driver.meet(self.root)

        def reached():
            return [{peer["key"] for peer in driver.ok("reach", key)["reached"]} for key in (self.alma.key, later)]

        expected = [{self.root.key, self.depot.key}, {self.root.key}]
        self.assertEqual(reached(), expected)
        self.assertGreater(driver.ok("compact", "--yes")["dropped_facts"], 0)
        self.assertEqual(reached(), expected)
        driver.stop()
        self.assertEqual(reached(), expected)


class History(Network):
    def test_it_makes_no_claim_across_a_missing_version(self):
        ana, ben, cat = (self.root.sponsor(name).key for name in ("ana", "ben", "cat"))
        self.root.ok("roster", "sign", TEAM, ana, *SIGN)
        self.gather(self.alma)
        self.alma.ok("roster", "sign", TEAM, ana, ben, cat, *SIGN)
        self.gather(self.alma)
        self.root.ok("roster", "remove", TEAM, cat, *SIGN)
        self.root.ok("revoke", self.alma.key, "--yes")
        self.depot.meet(self.root)
        told = [(one["version"], one["added"], one["removed"], one.get("listed")) for one in self.depot.ok("roster", "history", TEAM)["rosters"]]
        self.assertEqual(told, [(3, [], [], sorted([ana, ben])), (1, [ana], [], None)])
        self.assertIn("What it changed is not known", self.depot.run("roster", "history", TEAM).stdout)


if __name__ == "__main__":
    unittest.main()
