"""A daemon sleeps early in a long pause between meetings, and its peer revokes a key meanwhile."""

import signal
import time
import unittest

from support import ProcessTest, comes_to_hold


class Sleep(ProcessTest):
    def test_a_daemon_that_wakes_does_not_sit_out_its_pause(self):
        root = self.founder()
        tablet, stolen = root.sponsor("tablet"), root.sponsor("stolen").key
        (tablet.dir / "config.toml").write_text(f'peers = ["{root.serve().address}"]\n')
        tablet.serve()

        def seconds_to_next_try():
            return (tablet.api("GET", "/v1/peers")[1]["peers"][0]["next_in_ms"] or 0) / 1000

        self.assertTrue(comes_to_hold(lambda: seconds_to_next_try() > 45, 300), "the pauses never grew")
        pause_ends = time.monotonic() + seconds_to_next_try()
        # To the daemon, being frozen looks like a sleep of the machine.
        tablet.daemon.send_signal(signal.SIGSTOP)
        try:
            root.ok("revoke", stolen, "--yes")
            time.sleep(11)
        finally:
            tablet.daemon.send_signal(signal.SIGCONT)
        self.assertTrue(comes_to_hold(lambda: tablet.standing(stolen) == "revoked", pause_ends - time.monotonic() - 2))


if __name__ == "__main__":
    unittest.main()
