"""Tells which findings are of bug 9900. They still fail the run."""
from ..judge.history import Call, History, Run

AFTER_AN_OLD_PEER = ", after a meeting with release 0.2.0, which sends no roster of another scope (bug 9900)"


def is_about_other_scope(history: History, call: Call) -> bool:
    return "team" in call.args and not history.keeps_scope(call.run.device, call.args["team"])


def is_of_0_2_0(run: Run) -> bool:
    return run.lacks_forgotten and not run.is_old
