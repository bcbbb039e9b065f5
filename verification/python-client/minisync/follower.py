"""The dialer's part: it answers each question from its store as it then is. It gives no hints."""

from . import sets
from .items import EVERYTHING, divided, read_span, write_bound
from .link import MeetingFailed

MAX_LISTED = 32


def follow(meeting):
    """Ends when the leader says Bye."""
    transfer = meeting.transfer
    spare_cells, serving, owes_finished, is_same = {}, set(), False, False
    told = None
    while True:
        if not is_same and told != (told := meeting.orphans.fingerprint()):
            meeting.orphans.say("Fingerprint", told)
        match meeting.step():
            case ("Everything", fingerprint, _vouches):
                if is_same := fingerprint == meeting.fingerprint_of_everything(1):
                    meeting.send("Everything", meeting.fingerprint_of_everything(0), meeting.vouches)
                    meeting.agree(EVERYTHING)
                    meeting.orphans.is_same = True
            case ("Ask", *_) if is_same:
                pass
            case ("Ask", id, span, their_estimator, most, divide):
                serving.discard(id)
                spare_cells[id] = _answer(meeting, id, read_span(span), their_estimator, most, divide)
            case ("More", id):
                meeting.send("Cells", id, spare_cells.pop(id, b""))
            case ("Want", id, _step, short_ids):
                serving.add(id)
                transfer.push(meeting.items.named(short_ids))
            case ("Agreed", span, _vouches):
                meeting.agree(read_span(span))
            case ("Finished",):
                owes_finished = True
            case None | ("Crowded", _):
                pass
            case message:
                raise MeetingFailed(f"the leader said {message[0]}, which only a follower may")
        if transfer.is_idle():
            while serving:
                meeting.send("Served", serving.pop())
            if owes_finished:
                owes_finished = False
                meeting.send("Finished")


def _answer(meeting, id, span, their_estimator, most, divide):
    """Returns the cells that would follow those sent."""
    ids = meeting.items.ids(span)
    differing = sets.estimate(ids, their_estimator)
    if differing > most or (divide and len(ids) > MAX_LISTED):
        cuts = meeting.items.cuts(span)
        parts = divided(span, cuts)
        bounds = [write_bound(*part) for part in parts[:-1]]
        estimators = [sets.estimator(meeting.items.ids(part), 8) for part in parts]
        meeting.send("Parts", id, bounds, estimators, meeting.vouches)
        return b""
    cells = min(differing * 3 // 2 + 8, sets.MAX_CELLS // 2) if differing else 0
    sketch, sent = sets.sketch(ids, 2 * cells), cells * sets.CELL_BYTES
    items = ("listed", [id[:8] for id in ids]) if divide else ("sketched", sketch[:sent])
    meeting.send("Contents", id, len(ids), sets.fingerprint(ids, meeting.link.salt), meeting.vouches, items, [], 0)
    return sketch[sent:]
