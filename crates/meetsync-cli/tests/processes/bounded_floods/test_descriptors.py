"""A local client holds more connections to the API than the usual limit of 1,024 open files allows."""

import http.client
import json
import resource
import shutil
import socket
import subprocess
import time
import unittest

from known_issues import known_issue
from support import GIVE_UP_SECONDS, ProcessTest, private_mib

HARD = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def ask(connection, method, path, body=None):
    connection.request(method, path, body and json.dumps(body))
    return json.load(connection.getresponse())


class ManyConnections(ProcessTest):
    def connect(self):
        connection = http.client.HTTPConnection("meetsync")
        connection.sock = socket.socket(socket.AF_UNIX)
        self.addCleanup(connection.close)
        # With a timeout set, it would fail rather than wait while the queue of connections is full.
        connection.sock.connect(str(self.depot.dir / "api.sock"))
        connection.sock.settimeout(GIVE_UP_SECONDS)
        return connection

    def crowd(self, count, hard=HARD):
        resource.setrlimit(resource.RLIMIT_NOFILE, (HARD, HARD))
        self.root = self.founder()
        self.depot, self.stolen = self.root.sponsor("depot"), self.root.sponsor("tablet").key
        usual = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard))
        self.depot.serve(preexec_fn=usual, stderr=subprocess.DEVNULL).meet(self.root.serve())
        self.connections = [self.connect() for _ in range(count)]
        time.sleep(2)
        self.root.ok("revoke", self.stolen, "--yes")

    def assert_a_carrier_gets_through(self, count, hard=HARD):
        self.crowd(count, hard)
        report = self.root.run("--json", "meet", self.depot.address).stdout
        answer = ask(self.connections[0], "GET", f"/v1/trusted?key={self.stolen}")
        self.assertNotEqual(answer.get("answer"), "trusted", report)

    def assert_every_connection_is_answered(self, count):
        self.crowd(count)
        self.assertIn("key", ask(self.connections[-1], "GET", "/v1/status"))

    def assert_a_revocation_is_kept_twice(self, count, limit=None):
        self.crowd(count)
        if limit:
            ask(self.connections[0], "GET", "/v1/status")
            resource.prlimit(self.depot.daemon.pid, resource.RLIMIT_NOFILE, (limit, HARD))
        heard = ask(self.connections[0], "POST", "/v1/datagram", self.root.ok("datagram", "make", self.stolen))
        self.assertEqual(heard["result"], "revoked")
        self.depot.daemon.kill()
        self.depot.daemon.wait()
        shutil.rmtree(self.depot.dir / "store")
        self.assertEqual(self.depot.standing(self.stolen), "revoked")

    def test_a_carrier_gets_through(self):
        self.assert_a_carrier_gets_through(1100)

    def test_a_carrier_gets_through_where_the_limit_cannot_be_raised(self):
        self.assert_a_carrier_gets_through(1100, hard=1024)

    def test_control_a_carrier_gets_through(self):
        self.assert_a_carrier_gets_through(900)

    def test_every_connection_is_answered(self):
        self.assert_every_connection_is_answered(1100)

    def test_control_every_connection_is_answered(self):
        self.assert_every_connection_is_answered(900)

    def assert_a_question_passes_event_streams(self, count: int) -> None:
        self.crowd(count, hard=1024)
        for connection in self.connections:
            connection.request("GET", "/v1/events")
            self.assertEqual(connection.getresponse().status, 200)
        done = self.depot.run("authorized-keys", "--team", "north", self.root.ok("key")["ssh"])
        self.assertIn("denied: the key is trusted", done.stderr, "sshd's question got no answer")

    @known_issue(13313, "sshd's question got no answer")
    def test_a_question_passes_event_streams_where_the_limit_cannot_be_raised(self) -> None:
        self.assert_a_question_passes_event_streams(512)

    def test_control_a_question_passes_event_streams(self) -> None:
        self.assert_a_question_passes_event_streams(500)

    def test_a_connection_takes_little_memory(self):
        self.depot = self.founder().serve()
        ask(self.connect(), "GET", "/v1/status")
        before, count = private_mib(self.depot), 400
        for _ in range(count):
            ask(self.connect(), "GET", "/v1/status")
        self.assertLess((private_mib(self.depot) - before) * 1024 / count, 48, "KiB each")

    def test_an_acknowledged_revocation_outlives_a_wipe(self):
        self.assert_a_revocation_is_kept_twice(1100)

    def test_so_does_one_that_comes_when_no_file_can_be_opened(self):
        self.assert_a_revocation_is_kept_twice(1, limit=3)

    def test_control_an_acknowledged_revocation_outlives_a_wipe(self):
        self.assert_a_revocation_is_kept_twice(900)


if __name__ == "__main__":
    unittest.main()
