"""An admin is asked to rescue a tablet whose revocation its log cannot take."""

import re
import resource
import unittest

from support import YES, ProcessTest
from test_kept_in_repair import enroll
from test_passing_on import ALL_FAILS, LOG_FAILS, limit_files


class RevocationOnAFailingDisk(ProcessTest):
    def rescue(self, limit):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin").serve(log="off", restore_signals=False)
        tablet = root.sponsor("tablet")
        stolen = tablet.key
        # These make the log longer than the limit on files.
        enroll(root, 3200)
        admin.meet(root)
        request = tablet.ok("rescue", admin.ok("invite")["invitation"], "--yes", "--give-up-key")["request"]
        limit_files(admin, limit)
        root.ok("revoke", stolen, "--yes")
        root.run("meet", admin.address)
        self.assertNotEqual(admin.run("check", stolen).returncode, YES)

        # The first try holds the race open: the disk takes the revocation only some seconds after it is mended.
        said = admin.run("enroll", request, "--yes").stderr
        resource.prlimit(admin.daemon.pid, resource.RLIMIT_FSIZE, (-1, -1))
        again = admin.run("enroll", request, "--yes").stderr
        admin.run("meet", root.address)
        verdicts = [root.run("check", key).returncode for key in re.findall(r"Signed: (\w{64})", again)]
        self.assertNotIn(YES, verdicts, "rescued without --even-if-revoked")
        self.assertIn("--even-if-revoked", said, "rescued without --even-if-revoked, had the disk been mended")

    def test_control_a_sound_disk(self):
        self.rescue(limit=None)

    def test_the_disk_has_just_been_mended(self):
        self.rescue(LOG_FAILS)

    def test_no_write_took_it_until_then(self):
        self.rescue(ALL_FAILS)


if __name__ == "__main__":
    unittest.main()
