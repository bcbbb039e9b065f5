"""An admin's daemon follows a handover above it. It needs strace."""

import unittest

from support import ProcessTest, comes_to_hold
from test_handover_limits import sign_as_shown

# Twenty times this is longer than the test waits.
SLOW_SYNC = "5s"


class SlowDisk(ProcessTest):
    def hand_over(self, leaver, successor):
        invitation = successor.ok("invite")["invitation"]
        asked = ("handover", "consent", invitation, "--from", leaver.key, "--yes", "--even-if-stale")
        self.admin.meet(self.root)
        self.admin.ok(*asked)
        self.gather(self.admin, successor)
        sign_as_shown(successor, "handover", "accept", leaver.key)
        self.gather(successor, self.admin)

    def gather(self, *devices):
        for device in 2 * devices:
            device.meet(self.root)

    def chains_of(self, key):
        return len(self.admin.api("GET", f"/v1/explain?key={key}")[1]["chains"])

    def test_one_slow_sync_does_not_hold_up_the_next_handover(self):
        self.root = self.founder().serve()
        first, second, third = (self.root.sponsor(name, "--role", "admin").serve() for name in ("a", "b", "c"))
        self.admin = first.sponsor("admin", "--role", "admin", "--scope", "north")
        tablet = self.admin.sponsor("tablet").key
        self.gather(first, second, third, self.admin)
        self.hand_over(first, second)

        # The first sync of each thread is slow, and each look for something to follow has a thread of its own.
        strace = ["strace", "-D", "-f", "-o", "/dev/null", "-e", f"inject=fdatasync:delay_exit={SLOW_SYNC}:when=1"]
        command = self.admin.command
        self.admin.command = lambda *words: strace * ("serve" in words) + command(*words)
        self.admin.serve().meet(self.root)
        self.assertTrue(comes_to_hold(lambda: self.chains_of(tablet) == 2))
        self.hand_over(second, third)
        self.assertTrue(comes_to_hold(lambda: self.chains_of(tablet) == 3))


if __name__ == "__main__":
    unittest.main()
