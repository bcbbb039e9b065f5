"""Meetings whose link goes after a chosen number of bytes."""

import contextlib
import itertools
import select
import socket
import threading
import unittest

from known_issues import known_issue
from support import GIVE_UP_SECONDS, NO, ProcessTest

# Less than a revocation, so that some cut falls within the orphan.
STEP = 64
# Nothing is agreed within so few bytes.
OPENING = 1024


def relay(listener, address, budget):
    """Passes on all that the caller sends, and the first `budget` bytes of the answer."""
    host, port = address.split(":")
    with listener.accept()[0] as caller, socket.create_connection((host, int(port))) as called, contextlib.suppress(ConnectionError):
        while budget and (ready := select.select([caller, called], [], [], GIVE_UP_SECONDS)[0]):
            source, sink, most = (caller, called, 4096) if caller in ready else (called, caller, budget)
            if not (data := source.recv(most)):
                break
            sink.sendall(data)
            budget -= len(data) if source is called else 0
        # A reset could take the last bytes with it.
        caller.shutdown(socket.SHUT_WR)
        while caller.recv(4096):
            pass


class UnknownKey(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet")
        self.tablet.meet(self.root)
        self.admin = self.root.sponsor("admin", "--role", "admin").serve()
        self.numbers = itertools.count()
        self.stranger = self.root.request("stranger")[0].key

    def meet_and_ask(self, budget):
        """The tablet starts anew, and lacks one orphan. Gives the meeting's outcome, and whether the stranger is then denied."""
        lost = self.admin.sponsor(f"lost{next(self.numbers)}")
        *_, revocation = self.admin.api("POST", "/v1/revocations-for-later", {"key": lost.key})[1]["facts"]
        self.assertEqual(self.root.api("POST", "/v1/facts", {"facts": [revocation]})[0], 200)
        self.tablet.serve()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            link = threading.Thread(target=relay, args=(listener, self.root.address, budget), daemon=True)
            link.start()
            report = self.tablet.api("POST", "/v1/meetings", {"address": f"127.0.0.1:{listener.getsockname()[1]}"})[1]
        is_denied = self.tablet.run("check", self.stranger).returncode == NO
        self.tablet.stop()
        link.join(GIVE_UP_SECONDS)
        self.tablet.meet(self.root)
        return report["outcome"], is_denied

    @known_issue(210, "denied after a cut meeting")
    def test_denied_only_after_a_complete_meeting(self):
        # The messages vary in length, so one sweep might step over the place.
        for _ in range(3):
            for budget in itertools.count(OPENING, STEP):
                outcome, is_denied = self.meet_and_ask(budget)
                if outcome == "complete":
                    break
                self.assertFalse(is_denied, "denied after a cut meeting")

    def test_control_a_whole_meeting_denies_it(self):
        self.assertEqual(self.meet_and_ask(1 << 16), ("complete", True))


if __name__ == "__main__":
    unittest.main()
