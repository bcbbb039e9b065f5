"""The promises, by their numbers in docs/promises.md."""
from ..judge.findings import Findings

KEPT = "promise 1: no acknowledged fact is lost, and no bad one is used"
SAME = "promises 2 and 9: a finished meeting leaves no difference"
FINAL = "promise 3: no revocation is forgotten"
WITNESS = "promise 4: no yes rests on a witness that knew better"
VERDICTS = "promises 5 and 7: every answer is that of the trust rules"
AS_WHOLE = "promises 4 and 5: a new or partial device answers as a whole one would"
FRESH = "promise 6: no answer comes from stale trust"
ASKED = "promise 8: no tool acts unasked"
HANDED = "promise 8: a handover that is shown as complete loses nothing"
CONVERGES = "promise 10: devices converge"
ANSWERS = "promise 10: devices answer again"
LOCAL = "promise 11: a theft stops no answers outside its subtree"
HONEST = "promise 12: a refusal gives its true reason"


class FiledUnder(Findings):
    """Files what a check of `judge/` finds under one of the promises. `others` sends some elsewhere, or nowhere."""

    def __init__(self, findings: Findings, promise: str, others: dict[str, str | None] | None = None) -> None:
        super().__init__()
        self.findings, self.promise, self.others = findings, promise, others or {}

    def require(self, holds: object, promise: str, where: object, complaint: object) -> None:
        if ours := self.others.get(promise, self.promise):
            self.findings.require(holds, ours, where, complaint)
