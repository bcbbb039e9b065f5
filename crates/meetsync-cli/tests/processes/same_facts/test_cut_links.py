"""Meetings whose link goes after a chosen number of bytes."""

import contextlib
import itertools
import select
import socket
import threading
import unittest

from support import GIVE_UP_SECONDS, NO, ProcessTest

# Less than a revocation, so that some cut falls within the orphan.
STEP = 64
# Nothing is agreed within so few bytes.
OPENING = 1024


def relay(listener, address, budget, meanwhile):
    """Passes on all that the caller sends, each time after `meanwhile`, and the first `budget` bytes of the answer."""
    host, port = address.split(":")
    with listener.accept()[0] as caller, socket.create_connection((host, int(port))) as called, contextlib.suppress(ConnectionError):
        while budget and (ready := select.select([caller, called], [], [], GIVE_UP_SECONDS)[0]):
            source, sink, most = (caller, called, 4096) if caller in ready else (called, caller, budget)
            if not (data := source.recv(most)):
                break
            if source is caller:
                meanwhile()
            sink.sendall(data)
            budget -= len(data) if source is called else 0
        # A reset could take the last bytes with it.
        caller.shutdown(socket.SHUT_WR)
        while caller.recv(4096):
            pass


class CutLinks(ProcessTest):
    def setUp(self):
        super().setUp()
        self.numbers = itertools.count()

    def found(self):
        self.root = self.founder(f"root{next(self.numbers)}").serve()
        self.admin = self.root.sponsor(f"admin{next(self.numbers)}", "--role", "admin").serve()

    def add_orphan(self):
        """The root gets the revocation of a key whose enrollment it has never seen."""
        lost = self.admin.sponsor(f"lost{next(self.numbers)}")
        *_, revocation = self.admin.api("POST", "/v1/revocations-for-later", {"key": lost.key})[1]["facts"]
        self.assertEqual(self.root.api("POST", "/v1/facts", {"facts": [revocation]})[0], 200)

    def outcome(self, caller, budget, meanwhile=lambda: None):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            link = threading.Thread(target=relay, args=(listener, self.root.address, budget, meanwhile), daemon=True)
            link.start()
            report = caller.api("POST", "/v1/meetings", {"address": f"127.0.0.1:{listener.getsockname()[1]}"})[1]
        link.join(GIVE_UP_SECONDS)
        return report["outcome"]


class UnknownKey(CutLinks):
    def setUp(self):
        super().setUp()
        self.found()
        self.tablet = self.root.sponsor("tablet")
        self.tablet.meet(self.root)
        self.stranger = self.root.request("stranger")[0].key

    def meet_and_ask(self, budget):
        """The tablet starts anew, and lacks one orphan. Gives the meeting's outcome, and whether the stranger is then denied."""
        self.add_orphan()
        outcome = self.outcome(self.tablet.serve(), budget)
        is_denied = self.tablet.run("check", self.stranger).returncode == NO
        self.tablet.stop()
        self.tablet.meet(self.root)
        return outcome, is_denied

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


class SecondRound(CutLinks):
    def meet_and_look(self, budget, meanwhile):
        """A new device meets a root that has an orphan. Gives the meeting's outcome, and whether the device has caught up."""
        self.found()
        self.add_orphan()
        recruit = self.root.sponsor(f"recruit{next(self.numbers)}").serve()
        found = self.outcome(recruit, budget, meanwhile), recruit.api("GET", "/v1/status")[1]["caught_up"]
        for device in self.root, self.admin, recruit:
            device.stop()
        return found

    def test_nobody_catches_up_before_it_has_ended(self):
        too_few, enough = OPENING, 8 * OPENING
        while enough - too_few > STEP:
            budget = (too_few + enough) // 2
            outcome, is_caught_up = self.meet_and_look(budget, self.add_orphan)
            self.assertTrue(outcome == "complete" or not is_caught_up, "caught up by a cut meeting")
            too_few, enough = (too_few, budget) if outcome == "complete" else (budget, enough)

    # Each search closes in on the latest cut. The messages vary in length, so one might miss it. The five run side by side.
    test_nor_in_a_second_search = test_nobody_catches_up_before_it_has_ended
    test_nor_in_a_third_search = test_nobody_catches_up_before_it_has_ended
    test_nor_in_a_fourth_search = test_nobody_catches_up_before_it_has_ended
    test_nor_in_a_fifth_search = test_nobody_catches_up_before_it_has_ended

    def test_control_a_whole_meeting_catches_it_up(self):
        self.assertEqual(self.meet_and_look(1 << 16, lambda: None), ("complete", True))


if __name__ == "__main__":
    unittest.main()
