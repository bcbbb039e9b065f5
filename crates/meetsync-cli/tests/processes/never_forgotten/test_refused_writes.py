"""A disk that takes no write although it shows free space: a quota, or a failure."""

import errno
import os
import subprocess
import unittest

from test_passing_on import PassingOn, post

FAILING_WRITES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(getenv("FAILS"), F_OK) && readlink(link, path, 399) > 0 && strstr(path, "/store/facts"))
        return errno = atoi(getenv("FAILS_WITH")), -1;
    return ((typeof(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, n, at);
}
"""


class RemovalThatIsNotStored(PassingOn):
    def assert_nobody_is_let_in(self, teams, error):
        self.set_up(lost=1, junk=0)
        source, flag = self.home / "writes.c", self.home / "writes-fail"
        source.write_text(FAILING_WRITES)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.home / "writes.so", source], check=True)
        self.tablet.stop()
        shim = {"LD_PRELOAD": str(self.home / "writes.so"), "FAILS": str(flag), "FAILS_WITH": str(error)}
        self.tablet.serve(log="off", env={**os.environ, **shim})
        self.root.meet(self.carrier)
        teams = [f"team-{number}" for number in range(teams)]

        def allowed(key=self.lost[0]):
            ask = lambda team: self.tablet.api("GET", f"/v1/allowed?key={key}&team={team}")[1]
            return sum(ask(team).get("answer") == "allowed" for team in teams)

        for team in teams:
            post(self.root, "rosters", team=team, members=[self.lost[0], self.carrier.key])
        self.tablet.meet(self.root)
        self.assertEqual(allowed(), len(teams))
        for team in teams:
            post(self.root, "rosters", team=team, members=[self.carrier.key])
        if error:
            flag.touch()
        for _ in range(3):
            post(self.tablet, "meetings", address=self.root.address)
            post(self.root, "meetings", address=self.tablet.address)
        self.assertEqual(allowed(), 0, "the removed member is still allowed")
        flag.unlink(missing_ok=True)
        self.tablet.meet(self.root)
        self.assertEqual(allowed(self.carrier.key), len(teams), "one meeting with a sound disk is no cure")

    def test_control_a_sound_disk(self):
        self.assert_nobody_is_let_in(100, 0)

    def test_control_one_roster_over_a_quota(self):
        self.assert_nobody_is_let_in(1, errno.EDQUOT)

    def test_a_hundred_rosters_over_a_quota(self):
        self.assert_nobody_is_let_in(100, errno.EDQUOT)

    def test_a_hundred_rosters_on_a_failing_disk(self):
        self.assert_nobody_is_let_in(100, errno.EIO)

    def test_one_roster_on_a_failing_disk(self):
        self.assert_nobody_is_let_in(1, errno.EIO)


if __name__ == "__main__":
    unittest.main()
