"""Tablets of the south have signed more than a depot of the north allows them."""

import unittest

from known_issues import known_issue
from support import YES, ProcessTest


class FullSubtreesElsewhere(ProcessTest):
    def set_up(self, tablets, full="device"):
        self.root = self.founder().serve()
        self.coordinator = self.root.sponsor("coordinator", "--role", "admin", "--scope", "south")
        for number in range(tablets):
            tablet = self.coordinator.sponsor(f"tablet{number}")
            tablet.sponsor(f"subkey{number}", "--role", "subkey")
            tablet.meet(self.root)
        self.depot, self.neighbour = (self.root.sponsor(name, "--scope", "north") for name in ("depot", "neighbour"))
        self.neighbour.serve().meet(self.root)
        (self.depot.dir / "config.toml").write_text(f"{full}_allowance_bytes = 100\n")

    def assert_meetings_are_partial(self, tablets):
        self.set_up(tablets)
        reports = [self.depot.ok("meet", self.root.address) for _ in range(2)]
        self.assertEqual([report["outcome"] for report in reports], ["partial"] * 2)
        return reports[-1]["unsettled"]

    def test_control_sixteen_are_named(self):
        self.assertEqual(len(self.assert_meetings_are_partial(16)), 16)

    def test_seventeen_do_not_make_a_meeting_cut(self):
        self.assertEqual(self.assert_meetings_are_partial(17), [self.coordinator.key])

    def assert_a_restart_costs_one_meeting(self, tablets, full="device"):
        self.set_up(tablets, full)
        self.depot.serve()
        for peer in self.root, self.neighbour, self.root:
            self.depot.ok("meet", peer.address)
        self.depot.stop()
        self.depot.serve().ok("meet", self.neighbour.address)
        checked = self.depot.run("--json", "check", self.neighbour.key)
        self.assertEqual(checked.returncode, YES, checked.stdout)

    def test_control_with_none_a_restart_costs_one_meeting(self):
        self.assert_a_restart_costs_one_meeting(0)

    def test_one_does_not_make_a_restart_count_as_a_boot(self):
        self.assert_a_restart_costs_one_meeting(1)

    @known_issue(2605, "unconfirmed")
    def test_nor_does_a_region(self):
        self.assert_a_restart_costs_one_meeting(1, "region")


if __name__ == "__main__":
    unittest.main()
