"""A disk that fails every write or read of the store, while the links and all peers are sound and honest."""

import os
import subprocess
import unittest

from test_passing_on import ALL_FAILS, LOG_FAILS, PassingOn, in_home, limit_files, post, revocations, yeses

FAILING_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access(getenv("FAILS"), F_OK) && readlink(link, path, 399) > 0 && strstr(path, "/store/facts")) return errno = EIO, -1;
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(fd, to, n, at);
}
"""


class FailingDisk(PassingOn):
    def prepare(self, device, lost):
        # The others make the log longer than the limit on files.
        self.set_up(lost=lost, junk=0, others=3000)
        source, self.flag = self.home / "reads.c", self.home / "reads-fail"
        source.write_text(FAILING_READS)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.home / "reads.so", source], check=True)
        device = getattr(self, device)
        device.stop()
        environment = {**os.environ, "LD_PRELOAD": str(self.home / "reads.so"), "FAILS": str(self.flag)}
        device.serve(log="off", restore_signals=False, env=environment)
        for peer in self.root, self.thief:
            device.meet(peer)

    def fail_writes(self, device, limit=LOG_FAILS):
        limit_files(device, limit)

    def meet_often(self):
        for _ in range(3):
            post(self.carrier, "meetings", address=self.tablet.address)
            post(self.tablet, "meetings", address=self.carrier.address)


class OnTheHearer(FailingDisk):
    def assert_no_yes(self, lost, fault):
        self.prepare("tablet", lost)
        post(self.carrier, "facts", facts=revocations(self.root, self.lost))
        fault()
        self.meet_often()
        self.assertEqual(yeses(self.tablet, self.lost), 0, "only the announced ones were kept")

    def test_control_a_sound_disk(self):
        self.assert_no_yes(12, lambda: None)

    def test_control_five_while_writes_fail(self):
        self.assert_no_yes(5, lambda: self.fail_writes(self.tablet))

    def test_twelve_while_writes_fail(self):
        self.assert_no_yes(12, lambda: self.fail_writes(self.tablet))

    def test_twelve_while_those_of_the_home_fail_too(self):
        self.assert_no_yes(12, lambda: self.fail_writes(self.tablet, ALL_FAILS))


class OnTheCarrier(FailingDisk):
    def assert_the_declined_one_crosses(self, has_news, reads_fail, limit=LOG_FAILS):
        self.prepare("carrier", 2)
        news, declined = revocations(self.root, self.lost)
        self.flag.touch() if reads_fail else self.fail_writes(self.carrier, limit)
        self.carrier.api("POST", "/v1/facts", {"facts": [declined]})
        self.assertEqual(in_home(self.carrier, [declined]), limit == LOG_FAILS)
        if has_news:
            post(self.tablet, "facts", facts=[news])
        self.meet_often()
        self.assertEqual(yeses(self.tablet, self.lost[1:]), 0, "it stayed with the carrier")

    def test_control_a_declined_one_and_no_news(self):
        self.assert_the_declined_one_crosses(has_news=False, reads_fail=False)

    def test_a_declined_one_and_the_peer_has_one_new_revocation(self):
        self.assert_the_declined_one_crosses(has_news=True, reads_fail=False)

    def test_one_that_no_write_took_and_the_peer_has_one_new_revocation(self):
        self.assert_the_declined_one_crosses(has_news=True, reads_fail=False, limit=ALL_FAILS)

    def test_a_declined_one_while_reads_fail(self):
        self.assert_the_declined_one_crosses(has_news=False, reads_fail=True)


if __name__ == "__main__":
    unittest.main()
