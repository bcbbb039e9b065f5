"""A carrier with one bad sector, under old revocations of subkeys, meets a tablet whose store is being repaired."""

import os
import subprocess
import unittest

from support import comes_to_hold
from test_passing_on import PassingOn, in_home, post, revocations, yeses
from test_kept_in_repair import enroll
from test_under_repair import enroll_subkey

BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char link[40], path[400] = {0};
    off64_t bad = atol(getenv("SECTOR")) * 512;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (at < bad + 512 && at + n > bad && !access(getenv("FAILS"), F_OK) && readlink(link, path, 399) > 0 && strstr(path, "/store/facts"))
        return errno = EIO, -1;
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(fd, to, n, at);
}
"""


class BadSectorOnTheCarrier(PassingOn):
    def assert_all_cross(self, is_bad):
        self.set_up(lost=12, junk=0)
        old = revocations(self.root, [enroll_subkey(self.root) for _ in range(100)])
        self.carrier.meet(self.root)
        post(self.root, "facts", facts=old)
        self.carrier.meet(self.root)
        # These keep the news far from the bad sector.
        enroll(self.root, 3000)
        self.carrier.meet(self.root)
        news = revocations(self.root, self.lost)
        post(self.carrier, "facts", facts=news)

        self.carrier.stop()
        source, flag = self.home / "sector.c", self.home / "sector-fails"
        source.write_text(BAD_SECTOR)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.home / "sector.so", source], check=True)
        (log,) = (self.carrier.dir / "store").glob("facts*")
        sector = log.read_bytes().index(bytes.fromhex(old[50])[-32:]) // 512
        shim = {"LD_PRELOAD": str(self.home / "sector.so"), "FAILS": str(flag), "SECTOR": str(sector)}
        self.carrier.serve(log="off", env={**os.environ, **shim})
        if is_bad:
            flag.touch()

        obstacle = self.damage(self.tablet)
        for _ in range(3):
            post(self.carrier, "meetings", address=self.tablet.address)
            post(self.tablet, "meetings", address=self.carrier.address)
        comes_to_hold(lambda: in_home(self.tablet, news), seconds=3)
        self.tablet.stop()
        obstacle.rmdir()
        self.tablet.serve(log="off")
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for peer in self.root, self.thief:
            self.tablet.run("meet", peer.address)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, self.lost), 0, "only the announced ones crossed")

    def test_control_a_sound_disk(self):
        self.assert_all_cross(is_bad=False)

    def test_an_old_revocation_of_a_subkey_cannot_be_read(self):
        self.assert_all_cross(is_bad=True)


if __name__ == "__main__":
    unittest.main()
