"""Holds a history against the promises of docs/behaviour.md. It knows the documents, and nothing of the code."""
from . import agreement, datagrams, durability, ending, facts, feeds, freshness, gap, meetings, quiet, readiness, reasons, replays, requests, revocations, second_copy, travel, verdicts, visits
from .findings import Findings
from .history import History, read_folder
from .items import Items

GROUPS = facts, durability, second_copy, verdicts, revocations, travel, meetings, replays, freshness, agreement, gap, reasons, requests, datagrams, feeds, ending


def judge(files, skew, groups=GROUPS):
    history, findings = History(files, skew), Findings()
    history.items = Items(history)
    travel.note_waiting_notices(history)
    visits.work_out(history)
    travel.note_waiting_notices(history)  # the visits need the notices, and show which others a repair may have stranded
    quiet.note(history)
    readiness.work_out(history)
    for group in groups:
        group.check(history, findings)
    return findings


def judge_folder(folder, skew, groups=GROUPS):
    return judge(read_folder(folder), skew, groups)
