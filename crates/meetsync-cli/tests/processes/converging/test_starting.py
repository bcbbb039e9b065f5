"""A daemon that starts or restarts: beside a command, and under signals."""

import fcntl
import json
import select
import signal
import socket
import unittest

from support import GIVE_UP_SECONDS, ProcessTest, comes_to_hold


class Restarting(ProcessTest):
    def test_sigterm_while_it_waits_for_a_client_ends_it(self):
        root = self.founder().serve()
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect(str(root.dir / "api.sock"))
        client.sendall(b"POST /v1/facts HTTP/1.1\r\nhost: x\r\nexpect: 100-continue\r\ncontent-length: 99\r\n\r\n")
        self.assertIn(b"100", client.recv(99))
        root.api("POST", "/v1/restart")
        root.daemon.terminate()
        self.assertEqual(root.daemon.wait(GIVE_UP_SECONDS), 0)

    def test_sighup_does_not_and_sigterm_still_does(self):
        root = self.founder().serve()
        root.api("POST", "/v1/restart")
        while not select.select([root.daemon.stdout], [], [], 0.001)[0]:
            root.daemon.send_signal(signal.SIGHUP)
        self.assertIn("listen", root.daemon.stdout.readline())
        root.daemon.terminate()
        self.assertEqual(root.daemon.wait(GIVE_UP_SECONDS), 0)
        self.assertFalse((root.dir / "api.sock").exists())


class BesideACommand(ProcessTest):
    def setUp(self):
        super().setUp()
        folder = (root := self.founder()).dir
        self.lock = self.enterContext(open(folder / "lock"))
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        self.daemon = root.start("--json", "--log", "off", "serve", "--listen", "127.0.0.1:0")
        # Each try for the lock makes the folder private again.
        for _ in range(3):
            folder.chmod(0o750)
            comes_to_hold(lambda: folder.stat().st_mode & 0o777 == 0o700 or self.daemon.poll() is not None)

    def test_it_starts_once_the_command_has_ended(self):
        self.lock.close()
        self.assertIn("listen", json.loads(self.daemon.stdout.readline()))

    def test_meanwhile_it_ignores_sighup_and_exits_with_0_on_sigterm(self):
        self.daemon.send_signal(signal.SIGHUP)
        self.daemon.terminate()
        self.assertEqual(self.daemon.wait(GIVE_UP_SECONDS), 0)


if __name__ == "__main__":
    unittest.main()
