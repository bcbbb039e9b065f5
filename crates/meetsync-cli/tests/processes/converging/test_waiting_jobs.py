"""Long jobs that wait for their turn must leave the daemon's threads to other requests."""

import os
import socket
import unittest

from support import ProcessTest

CALLERS = 100


class WaitingJobs(ProcessTest):
    def test_audits_and_compactions_wait_without_a_thread(self):
        root = self.founder().serve()
        for team in range(200):
            root.api("POST", "/v1/rosters", {"team": f"t/{team}", "members": [], "even_if_stale": True})
        for job in "audit", "compaction":
            self.assertEqual(root.api("POST", f"/v1/{job}")[0], 200)
            before = len(os.listdir(f"/proc/{root.daemon.pid}/task"))
            links = [self.enterContext(socket.socket(socket.AF_UNIX)) for _ in range(CALLERS)]
            for link in links:
                link.connect(str(root.dir / "api.sock"))
            for link in links:
                link.sendall(f"POST /v1/{job} HTTP/1.1\r\n\r\n".encode())
            self.assertEqual({link.recv(12) for link in links}, {b"HTTP/1.1 200"})
            self.assertLess(len(os.listdir(f"/proc/{root.daemon.pid}/task")) - before, CALLERS // 2, job)


if __name__ == "__main__":
    unittest.main()
