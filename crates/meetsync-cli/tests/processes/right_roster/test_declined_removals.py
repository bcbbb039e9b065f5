"""A tablet's disk declines rosters that remove a member. It is mended, and the tablet meets a witness that lacks them too."""

import errno
import os
import subprocess
import unittest

from test_passing_on import PassingOn, post
from test_refused_writes import FAILING_WRITES


class DeclinedRemovals(PassingOn):
    def assert_he_stays_out_of(self, count):
        self.set_up(lost=1, junk=0)
        source, shim, flag = (self.home / name for name in ("writes.c", "writes.so", "writes-fail"))
        source.write_text(FAILING_WRITES)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
        self.tablet.stop()
        self.tablet.serve(log="off", env={**os.environ, "LD_PRELOAD": str(shim), "FAILS": str(flag), "FAILS_WITH": str(errno.EDQUOT)})
        teams = [f"team-{number}" for number in range(count)]
        for team in teams:
            post(self.root, "rosters", team=team, members=self.lost, even_if_stale=True)
        for device in self.carrier, self.tablet:
            device.meet(self.root)
        flag.touch()
        for team in teams:
            post(self.root, "rosters", team=team, members=[], even_if_stale=True)
        post(self.tablet, "meetings", address=self.root.address)
        self.root.stop()
        flag.unlink()
        post(self.tablet, "meetings", address=self.carrier.address)
        answers = [self.tablet.api("GET", f"/v1/allowed?key={self.lost[0]}&team={team}")[1].get("answer") for team in teams]
        self.assertEqual(answers.count("allowed"), 0, "it answers from the older rosters")

    def test_control_ten_teams(self):
        self.assert_he_stays_out_of(10)

    def test_a_hundred_teams(self):
        self.assert_he_stays_out_of(100)


if __name__ == "__main__":
    unittest.main()
