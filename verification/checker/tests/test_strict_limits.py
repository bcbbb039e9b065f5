"""The strict check grants a limit only on its exact condition, and still calls the promise broken."""
import collections
import contextlib
import io
import tempfile
import unittest
from unittest import mock

from .. import strict_check
from ..strict_check import TEAM_ALLOWANCE, Judge
from .test_last_copies import fact


class OnlyFacts(Judge):
    def read_listings(self):
        pass

    durability = meetings = answers = catching_up = ending = read_listings


class Forgetful(OnlyFacts):
    def ending(self):
        held, answered = self.of["call"]
        self.check("B7", False, answered, "yes for a revoked key", held)


def story(*events):
    start = {"e": "begin", "period": 60}, fact("charter", "A", None, {"kind": "charter", "roots": ["A"]})
    return [{**event, "t0": time, "t1": time + 0.5} for time, event in enumerate((*start, *events))]


def forgets(name, loss):
    """The line for B7, the number of alarms under no limit, and whether there are others."""
    call = {"e": "call", "dev": "a"}
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), mock.patch.object(strict_check, "Judge", Forgetful):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            violations, is_under_limit = strict_check.judge({name: story(call, {"e": "fault", "dev": "a", "kind": loss}, call)})
    (line,) = (line for line in printed.getvalue().splitlines() if line.startswith("B7 "))
    return line.split("judged  ")[1], len(violations), is_under_limit


class StrictLimits(unittest.TestCase):
    def test_a_promise_that_is_broken_under_a_limit_has_not_held(self):
        self.assertEqual(forgets("fleet", "new-disk"), ("BROKEN under limit C 1 times: fleet 1", 0, True))

    def test_limit_c_needs_every_copy_to_be_lost(self):
        for name, loss in ("fleet", "wipe"), ("phones-fleet", "new-disk"), ("phones-fleet", "old-folder"):
            self.assertEqual(forgets(name, loss), (f"BROKEN 1 times: {name} 1", 1, False))

    def test_limit_e_needs_a_subtree_that_is_full(self):
        for size, is_full in (TEAM_ALLOWANCE, False), (TEAM_ALLOWANCE + 1, True):
            admin = fact("admin", "A", "charter", {"kind": "enrollment", "key": "T", "scope": "north/a"})
            roster = {**fact("roster", "T", "admin", {"kind": "roster"}), "size": size}
            judge = OnlyFacts("fleet", story(admin, roster), collections.Counter(), [])
            self.assertEqual(judge.lie_in_full_subtrees(["roster"], {"report": {"unsettled": ["T"]}}, {"admin", "roster"}), is_full)

    def test_a_meeting_is_unfinished_only_if_the_recorder_has_cut_it(self) -> None:
        cut, over = {"e": "fault", "dev": "b", "kind": "cut"}, {"e": "over", "dev": "b", "kind": "cut"}
        for faults, blamed, left in ([cut], "link", {"T"}), ([cut], None, set()), ([cut, over], "link", set()), ([], "link", set()):
            report = {"outcome": "partial", "fault": blamed, "unsettled": ["T"]}
            events = story(*faults, {"e": "meeting", "dev": "a", "peer": "b", "cut": False, "report": report})
            self.assertEqual(OnlyFacts("fleet", events, collections.Counter(), []).left_by_a_cut(events[-1]), left)

    def test_such_a_cut_excuses_two_answers_only_if_it_has_kept_back_a_fact_about_the_question(self) -> None:
        admin = fact("admin", "A", "charter", {"kind": "enrollment", "key": "T"})
        member = fact("member", "T", "admin", {"kind": "enrollment", "key": "M"})
        roster = fact("roster", "T", "admin", {"kind": "roster", "team": "t"})
        judge = OnlyFacts("fleet", story(admin, member, roster), collections.Counter(), [])
        for args, unshared, unfinished, is_excused in (
            ({"team": "t"}, "roster", "T", True),
            ({"key": "M"}, "member", "T", True),
            ({"team": "u"}, "roster", "T", False),
            ({"key": "M"}, "roster", "T", False),
            ({"key": "T"}, "admin", "T", False),
            ({"team": "t"}, "roster", "U", False),
        ):
            self.assertEqual(judge.rests_on_a_cut({"args": args}, {unshared}, {unfinished}), is_excused, (args, unshared))
