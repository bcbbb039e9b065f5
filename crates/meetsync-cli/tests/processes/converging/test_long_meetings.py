"""A daemon that dials by itself, while a backlog crosses a slow link."""

import contextlib
import socket
import threading
import time
import unittest

from support import YES, ProcessTest, comes_to_hold
from test_kept_in_repair import enroll

# The backlog needs several times as long as a test waits.
BYTES_PER_SECOND, BACKLOG = 4000, 5000


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def copy_slowly(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(BYTES_PER_SECOND // 20):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    with sink, contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class LongMeetings(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.gate = self.root.sponsor("gate").serve()
        self.busy = self.root.sponsor("busy", "--role", "admin", "--scope", "south").serve()
        for device in self.gate, self.busy:
            device.meet(self.root)
        enroll(self.busy, BACKLOG)
        self.busy.meet(self.root)

    def slow_link_to(self, device):
        server = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(server.close)

        def relay():
            with contextlib.suppress(OSError):
                while True:
                    caller, callee = server.accept()[0], socket.create_connection(device.address.split(":"))
                    in_background(copy_slowly, caller, callee)
                    in_background(copy_slowly, callee, caller)

        in_background(relay)
        return f"127.0.0.1:{server.getsockname()[1]}"

    def begin_backlog(self, dialer, settings):
        dialer.stop()
        (dialer.dir / "config.toml").write_text(settings)
        dialer.serve()

        def is_under_way():
            return any(one["report"]["facts_received"] for one in self.gate.api("GET", "/v1/activity")[1]["meetings"])

        self.assertTrue(comes_to_hold(is_under_way))

    def assert_a_roster_reaches(self, device):
        self.root.ok("roster", "sign", "north/team-1", self.gate.key, "--even-if-stale")
        self.assertTrue(
            comes_to_hold(lambda: device.run("check", self.gate.key, "--team", "north/team-1").returncode == YES)
        )

    def test_a_roster_that_is_signed_meanwhile_overtakes_it(self):
        self.begin_backlog(self.root, f'peers = ["{self.slow_link_to(self.gate)}"]')
        self.assert_a_roster_reaches(self.gate)

    def test_a_depot_that_cannot_call_is_asked_again_meanwhile(self):
        self.begin_backlog(self.gate, f'peers = ["{self.slow_link_to(self.root)}"]\nmeet_every = "1s"')
        self.assert_a_roster_reaches(self.gate)

    def test_it_makes_way_if_it_holds_the_only_place(self):
        peers = f'peers = ["{self.slow_link_to(self.gate)}", "{self.busy.address}"]'
        self.begin_backlog(self.root, f"{peers}\nmax_meetings = 1")
        self.assert_a_roster_reaches(self.busy)

    def test_a_caller_that_loses_its_place_still_gets_the_revocations(self):
        self.root.stop()
        (self.root.dir / "config.toml").write_text("max_meetings = 1")
        self.root.serve()
        self.gate.meet(self.root)
        stolen = enroll(self.root, 40)
        self.gate.meet(self.root)
        for key in stolen:
            self.assertEqual(self.root.api("POST", "/v1/revocations", {"key": key})[0], 200)
        meeting = self.gate.start("meet", self.slow_link_to(self.root))
        self.assertTrue(
            comes_to_hold(lambda: meeting.poll() is not None or self.root.api("GET", "/v1/activity")[1]["meetings"])
        )
        self.busy.meet(self.root)
        meeting.wait()
        self.assertEqual({self.gate.standing(key) for key in stolen}, {"revoked"})


class SilentPeers(ProcessTest):
    def test_one_that_takes_the_call_and_says_nothing_holds_no_place(self):
        root, servers = self.founder(), [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
        peers = ", ".join(f'"127.0.0.1:{server.getsockname()[1]}"' for server in servers)
        (root.dir / "config.toml").write_text(f"peers = [{peers}]\nmax_meetings = 1")
        spoken_to = set()

        def listen(server):
            with contextlib.suppress(OSError):
                while True:
                    with server.accept()[0] as caller:
                        while caller.recv(4096):
                            spoken_to.add(server)
                    spoken_to.discard(server)

        for server in servers:
            self.addCleanup(server.close)
            in_background(listen, server)
        root.serve()

        def both_calls_stay_open():
            before = len(spoken_to)
            time.sleep(0.5)
            return before == len(spoken_to) == 2

        self.assertTrue(comes_to_hold(both_calls_stay_open))


if __name__ == "__main__":
    unittest.main()
