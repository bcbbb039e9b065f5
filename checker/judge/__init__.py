"""Holds a history against the promises of docs/promises.md. It knows the documents, and nothing of the code."""
from . import durability, ending, facts, feeds, freshness, meetings, verdicts, visits
from .findings import Findings
from .history import History, read_folder

CHECKS = (facts.check, durability.check, verdicts.check, meetings.check, freshness.check, feeds.check, ending.check)


def judge(files, skew):
    history, findings = History(files, skew), Findings()
    visits.work_out(history)
    for check in CHECKS:
        check(history, findings)
    return findings


def judge_folder(folder, skew):
    return judge(read_folder(folder), skew)
