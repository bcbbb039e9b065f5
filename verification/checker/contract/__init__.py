"""Holds a history against docs/promises.md, and knows no mechanism and no cap of the design.

It excuses only the contract's limits, and counts each use of one. From `judge/` it takes the reading of the record,
the trust rules, and those checks that need nothing else.
"""
from ..judge import ending, facts, feeds, freshness, gap, meetings, verdicts
from ..judge.findings import Findings
from ..judge.history import Call, History, Run
from ..judge.items import Owed
from . import as_whole, handovers, keeping, refusals, witnesses
from .lines import ASKED, CONVERGES, FRESH, KEPT, SAME, VERDICTS, FiledUnder

LEFT_OUT = "left out subtrees that no thief can have filled"
# Of the finished meetings, with those that a broken link or a disk explains. The former is only the report's word.
MOST_PARTIAL_SHARE = 0.1
LEAST_MEETINGS = 20


def check(history: History, findings: Findings) -> None:
    facts.check(history, FiledUnder(findings, KEPT, {facts.CONSENT: ASKED}))
    verdicts.check(history, FiledUnder(findings, VERDICTS))
    gap.check(history, FiledUnder(findings, VERDICTS))
    check_meetings(history, FiledUnder(findings, SAME))
    ending.check_convergence(history, FiledUnder(findings, CONVERGES))
    for timeline in history.timelines.values():
        keeping.check_facts(history, findings, timeline)
        keeping.check_revocations(history, findings, timeline)
        keeping.check_operator(findings, timeline)
    for run in history.runs:
        witnesses.check(history, findings, run)
        for export in run.answers("export"):
            feeds.check_export(history, FiledUnder(findings, KEPT), export)
    for run in history.couriers:
        freshness.check_recruit(history, FiledUnder(findings, FRESH, {freshness.FRESH_KEY: None}), run)
    as_whole.check(history, findings)
    handovers.check(history, findings)
    refusals.check(history, findings)


def check_meetings(history: History, findings: Findings) -> None:
    finished = partial = 0
    for run in history.runs:
        for meeting in run.answers("meetings"):
            far = history.far_ends(meeting)
            if meeting.body["outcome"] in ("complete", "partial") and len(far) == 1 and far[0].sound_until >= meeting.end + history.skew:
                for giver, taker in (run, far[0]), (far[0], run):
                    meetings.check_side(history, findings, meeting, giver, taker)
                    check_revocations_cross(history, findings, meeting, giver, taker)
                left_out = set(meeting.body.get("unsettled", ())) - history.items.fillable_keys
                check_left_out(history, findings, meeting, far[0], left_out)
                finished, partial = finished + 1, partial + bool(left_out)
    findings.require(finished < LEAST_MEETINGS or partial <= finished * MOST_PARTIAL_SHARE, SAME, "the fleet", f"{partial} of {finished} meetings left out an honest subtree")


def check_left_out(history: History, findings: Findings, meeting: Call, peer: Run, left_out: set[str]) -> None:
    """Only a full subtree, a full disk or a broken link may keep a subtree out of a meeting."""
    lacked_room = any(refusals.had_disk_trouble(history, each, meeting.end + history.skew) for each in (meeting.run, peer))
    unexplained = sorted(key for key in left_out if not lacked_room and not refusals.was_cut_before(history, meeting, key))
    findings.count("contract: finished meetings")
    findings.require(not unexplained, SAME, meeting, f"{LEFT_OUT} ({meeting.body.get('reason')}): {unexplained}")


def check_revocations_cross(history: History, findings: Findings, meeting: Call, giver: Run, taker: Run) -> None:
    """Also in the subtrees that a partial meeting leaves out."""
    (start, _), (takers_start, takers_end) = (meetings.times(history, meeting, run) for run in (giver, taker))
    if giver.sound_until >= meeting.end + history.skew and (listing := taker.listed_after(takers_end)):
        items = history.items
        given, before, after = items.before(giver, start), items.before(taker, takers_start), items.of(taker, listing)
        unheard = Owed(marks=given.ended & before.held).lacking(after)
        findings.require(not unheard, SAME, meeting, f"{taker.device} lacks {items.describe(unheard)}")
