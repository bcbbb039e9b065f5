"""A daemon that dials by itself, while a backlog crosses a slow link."""

import contextlib
import socket
import threading
import time
import unittest

from known_issues import known_issue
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


class LateAnswers(ProcessTest):
    def late_link_to(self, device, hold):
        """Passes the caller's first words at once, and the rest after `hold`, which gives what it has read."""
        server = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(server.close)

        def relay():
            with contextlib.suppress(OSError):
                while True:
                    caller, callee = server.accept()[0], socket.create_connection(device.address.split(":"))
                    words = caller.recv(4096)
                    callee.sendall(words)
                    caller.sendall(hold(words, callee))
                    in_background(copy_slowly, caller, callee)
                    in_background(copy_slowly, callee, caller)

        in_background(relay)
        return f"127.0.0.1:{server.getsockname()[1]}"

    def assert_a_slow_caller_is_served(self, earlier_callers, later_callers, seconds):
        """The lobby has 512 places. One goes to the slow caller, and one to a displaced meeting."""
        root = self.founder()
        (root.dir / "config.toml").write_text("max_meetings = 1")
        root.serve()
        gate, displaced, quick = (root.sponsor(name).serve() for name in ("gate", "displaced", "quick"))
        stolen = enroll(root, 1000)[:40]
        for device in gate, quick:
            device.meet(root)
        for key in stolen:
            self.assertEqual(root.api("POST", "/v1/revocations", {"key": key})[0], 200)
        backlog = displaced.start("meet", self.late_link_to(root, lambda *_: b""))
        self.assertTrue(comes_to_hold(lambda: root.api("GET", "/v1/activity")[1]["meetings"]))
        quick.meet(root)

        def crowd(count, words):
            for _ in range(count):
                self.enterContext(socket.create_connection(root.address.split(":"))).sendall(words)

        def hold(words, callee):
            crowd(later_callers, words)
            answer = b""
            callee.settimeout(seconds)
            with contextlib.suppress(OSError):
                while data := callee.recv(4096):
                    answer += data
            callee.settimeout(None)
            return answer

        crowd(earlier_callers, b"")
        gate.run("meet", self.late_link_to(root, hold))
        backlog.wait()
        self.assertEqual({gate.standing(key) for key in stolen}, {"revoked"}, "it was cut for a later caller")

    def test_a_displaced_meeting_is_cut_before_a_caller_that_has_had_nothing(self):
        self.assert_a_slow_caller_is_served(earlier_callers=63, later_callers=64, seconds=2)

    def test_a_slow_caller_in_a_full_lobby_gets_the_revocations(self):
        self.assert_a_slow_caller_is_served(earlier_callers=64, later_callers=72, seconds=6)

    def test_so_does_one_in_a_crowd_of_over_200(self):
        self.assert_a_slow_caller_is_served(earlier_callers=64, later_callers=180, seconds=2)

    def test_so_does_one_in_a_crowd_of_500(self):
        self.assert_a_slow_caller_is_served(earlier_callers=64, later_callers=436, seconds=6)

    @known_issue(2353, "it was cut for a later caller")
    def test_so_does_one_among_more_callers_than_there_are_places(self):
        self.assert_a_slow_caller_is_served(earlier_callers=64, later_callers=456, seconds=6)

    @known_issue(2354, "two are dialed at once")
    def test_peers_that_answer_late_count_towards_max_meetings(self):
        def hold(_words, _callee):
            time.sleep(3)
            return b""

        root = self.founder().serve()
        peers = ", ".join(f'"{self.late_link_to(root.sponsor(name).serve(), hold)}"' for name in ("one", "two"))
        enroll(root, 1000)
        root.stop()
        (root.dir / "config.toml").write_text(f"peers = [{peers}]\nmax_meetings = 1")
        root.serve()
        is_beyond = comes_to_hold(lambda: len(root.api("GET", "/v1/activity")[1]["meetings"]) > 1)
        self.assertFalse(is_beyond, "two are dialed at once")


if __name__ == "__main__":
    unittest.main()
