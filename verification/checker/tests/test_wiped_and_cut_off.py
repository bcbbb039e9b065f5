"""When a device whose sponsor is revoked may say that it has not caught up, and not that it is excluded."""
import unittest
from unittest import mock

from ..judge.history import Call, Run
from ..judge.reasons import may_be_true


def happening(kind):
    if kind not in ("caught up", "behind"):
        return {"event": "fault", "kind": kind, "t": 0}
    run = Run("a", 0)
    run.all_calls.append(Call(run, "status", {}, 0, body={"caught_up": kind == "caught up"}))
    return run


def is_true(faults=("wipe",), is_revoked=False, refusals=0):
    run = mock.Mock(device="a", start=1, answers=lambda _: [mock.Mock(end=2, body={"outcome": "refused"})] * refusals)
    history = mock.Mock(keys={"a": "A", "b": "B"}, boots=[{"stale_after": 60}], far_ends=lambda _: [mock.Mock(device="b")],
                        timelines={"a": [*map(happening, faults), run]})
    held = mock.Mock(finished=lambda _: True, revoked=lambda _: is_revoked, trusted=lambda key: key == "B")
    return may_be_true(history, mock.Mock(run=run, start=3, staleness={"reason": "not_caught_up"}), {"caught_up": 9}, held, held)


class WipedAndCutOff(unittest.TestCase):
    def test_only_after_a_loss_and_until_it_is_refused(self):
        self.assertTrue(is_true())
        self.assertEqual([is_true(faults=["kill"]), is_true(is_revoked=True), is_true(refusals=1)], [False] * 3)

    def test_only_until_it_has_caught_up(self):
        self.assertEqual([is_true(faults=["wipe", "behind"]), is_true(faults=["caught up", "wipe"])], [True] * 2)
        self.assertEqual([is_true(faults=["wipe", "caught up"]), is_true(faults=["flip", "caught up"])], [False] * 2)
