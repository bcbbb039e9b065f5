"""One bad sector lies under the enrollment of a key that is then revoked."""

import os
import re
import subprocess
import unittest

from support import YES, ProcessTest, comes_to_hold
from test_modem import HEADER_BYTES, Modem
from test_passing_on import in_home, post, revocations
from test_kept_in_repair import enroll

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


class UnreadableEnrollment(ProcessTest):
    def set_up(self, is_bad, has_earlier=True, is_listed=False):
        """The carrier is sent an `earlier` revocation, and then stores that of the `stolen` key, which it can read."""
        self.root = self.founder().serve()
        self.carrier, self.tablet = (self.root.sponsor(name).serve() for name in ("carrier", "tablet"))
        keys = enroll(self.root, 3000)
        earlier, self.stolen = keys[1000], keys[2000]
        for device in self.carrier, self.tablet:
            device.meet(self.root)
        self.carrier.stop()
        self.modem = Modem(self.home / "tty")
        self.modem.plug_in()
        self.addCleanup(self.modem.pull_out)
        settings = f'kiss_port = "{self.modem.name}"\nkiss_every = "50ms"\n'
        settings += f'peers = ["{self.tablet.address}"]\n' if is_listed else ""
        (self.carrier.dir / "config.toml").write_text(settings)
        source, flag = self.home / "sector.c", self.home / "sector-fails"
        source.write_text(BAD_SECTOR)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.home / "sector.so", source], check=True)
        (log,) = (self.carrier.dir / "store").glob("facts*")
        sector = log.read_bytes().index(bytes.fromhex(earlier)) // 512
        shim = {"LD_PRELOAD": str(self.home / "sector.so"), "FAILS": str(flag), "SECTOR": str(sector)}
        self.carrier.serve(log="off", env={**os.environ, **shim})
        if is_listed:
            self.assertTrue(comes_to_hold(lambda: self.next_in_ms() > 20_000))
        if is_bad:
            flag.touch()
        if has_earlier:
            self.carrier.api("POST", "/v1/facts", {"facts": (declined := revocations(self.root, [earlier]))})
            self.assertTrue(in_home(self.carrier, declined))
            self.assertNotEqual(self.carrier.run("check", earlier).returncode, YES)
            self.assertEqual(self.carrier.standing(earlier) == "revoked", not is_bad)
        post(self.carrier, "facts", facts=revocations(self.root, [self.stolen]))
        self.assertEqual(self.carrier.standing(self.stolen), "revoked")

    def next_in_ms(self):
        return self.carrier.api("GET", "/v1/peers")[1]["peers"][0]["next_in_ms"] or 0

    def assert_on_the_air(self, **how):
        self.set_up(**how)
        heard = set()
        while self.stolen not in heard and (frame := self.modem.frame(seconds=10)):
            heard.add(self.root.ok("datagram", "hear", frame[HEADER_BYTES:].hex())["key"])
        self.assertIn(self.stolen, heard, "the radio is silent")

    def assert_dialed(self, **how):
        self.set_up(is_listed=True, **how)
        is_told = comes_to_hold(lambda: self.tablet.standing(self.stolen) == "revoked", seconds=10)
        answer = self.tablet.run("check", self.stolen).stdout.strip()
        self.carrier.api("POST", "/v1/meetings", {"address": self.tablet.address})
        self.assertEqual(self.tablet.standing(self.stolen), "revoked", "a meeting does carry it")
        self.assertTrue(is_told, f"nobody is dialed, and the listed peer says: {answer}")

    def test_control_radio_with_a_sound_disk(self):
        self.assert_on_the_air(is_bad=False)

    def test_control_radio_with_no_earlier_revocation(self):
        self.assert_on_the_air(is_bad=True, has_earlier=False)

    def test_control_dialing_with_no_earlier_revocation(self):
        self.assert_dialed(is_bad=True, has_earlier=False)

    def test_the_radio_sends_a_stored_revocation(self):
        self.assert_on_the_air(is_bad=True)

    def test_a_stored_revocation_has_the_peers_dialed(self):
        self.assert_dialed(is_bad=True)


if __name__ == "__main__":
    unittest.main()
