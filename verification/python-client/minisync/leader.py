"""The listener's part, in the simplest way: one span at a time, asked about until the fingerprints are equal."""

from . import sets
from .items import EVERYTHING, TIERS, divided, read_bound, write_span
from .link import MeetingFailed

SPAN_ID = 0
MOST_DIFFERING = 600
TRIES = 4
MAX_DEPTH = 64
STEP_REST = 1


class AllTheSame(Exception):
    """The follower has answered `Everything` with this fingerprint, and will answer no question."""


def lead(meeting):
    expected = meeting.fingerprint_of_everything(0)
    if meeting.link.is_peer_partial:
        meeting.send("Keeps", [])
    else:
        meeting.send("Everything", meeting.fingerprint_of_everything(1), meeting.vouches)
    try:
        # Every partial device keeps the first two tiers.
        for tier in TIERS[:2] if meeting.link.is_peer_partial else TIERS:
            _reconcile(meeting, tier, depth=0)
    except AllTheSame as answer:
        if answer.args != (expected,):
            raise MeetingFailed("the follower claims the same items, with another fingerprint") from None
        meeting.agree(EVERYTHING)
        meeting.orphans.is_same = True
    _drain(meeting)
    if not meeting.is_agreed():
        meeting.send("Finished")
        _await(meeting, "Finished")
    _swap_orphans(meeting)
    meeting.send("Bye")


def swap_heads(meeting):
    if meeting.heads.pages is None:
        meeting.heads.begin()


def _swap_orphans(meeting):
    """One round. Nothing comes from elsewhere during this side's meetings, so none needs a second."""
    orphans = meeting.orphans
    if orphans.is_same:
        return
    if orphans.followers != orphans.fingerprint():
        orphans.begin_round()
        _drain(meeting)
    orphans.is_same = True
    orphans.say("Same")


def _reconcile(meeting, span, depth):
    divide, declined = False, meeting.transfer.declined
    for tries_left in reversed(range(TRIES if depth < MAX_DEPTH else 0)):
        name, _, *fields = _ask(meeting, span, divide)
        if name == "Parts":
            if span == TIERS[3]:
                swap_heads(meeting)
            for part in _parts(meeting, span, *fields[:2]):
                _reconcile(meeting, part, depth + 1)
            return
        _count, fingerprint, _vouches, (form, theirs), hints, cells_to_come = fields
        for _ in range(cells_to_come):
            theirs += _await(meeting, "Cells")[2]
        # The follower's revocations may still be on their way, or ours to it.
        _drain(meeting)
        if fingerprint == sets.fingerprint(meeting.items.ids(span), meeting.link.salt):
            meeting.send("Agreed", write_span(span), meeting.vouches)
            meeting.agree(span)
            return
        differing = _difference(meeting, span, form, theirs, hints)
        _swap(meeting, span, differing, hints)
        if meeting.transfer.declined > declined:
            return
        divide = not differing or tries_left <= 2


def _ask(meeting, span, divide):
    while True:
        meeting.send("Ask", SPAN_ID, write_span(span), sets.estimator(meeting.items.ids(span)), MOST_DIFFERING, divide)
        if (answer := _await(meeting, "Contents", "Parts", "AskAgain"))[0] != "AskAgain":
            return answer


def _parts(meeting, span, bounds, estimators):
    cuts = []
    for bound in bounds:
        cuts.append(read_bound(cuts[-1] if cuts else span[0], bound))
    if len(estimators) != len(cuts) + 1 or any(cut >= span[1] for cut in cuts):
        raise MeetingFailed("the follower's parts do not make up the span")
    for part, (their_count, _) in zip(divided(span, cuts), estimators):
        is_mostly_ours = len(meeting.items.within(part)) > their_count + MOST_DIFFERING // 2
        yield from divided(part, meeting.items.cuts(part) if is_mostly_ours or not cuts else [])


def _difference(meeting, span, form, theirs, hints):
    """The short ids that only one side has; none if they cannot be found."""
    ids = meeting.items.ids(span)
    if form == "listed":
        return {id[:8] for id in ids} ^ set(theirs)
    hinted = set(hints) - {id[:8] for id in ids}
    if not theirs:
        return hinted
    while theirs and (found := sets.difference([*ids, *hinted], theirs)) is None:
        meeting.send("More", SPAN_ID)
        _, _, more = _await(meeting, "Cells")
        theirs = theirs + more if more and len(theirs + more) <= sets.MAX_CELLS * sets.CELL_BYTES else b""
    return found ^ hinted if theirs else set()


def _swap(meeting, span, differing, hints):
    ours = [item for item in meeting.items.within(span) if item.id[:8] in differing]
    meeting.transfer.push(ours)
    if wanted := differing - {item.id[:8] for item in ours}:
        meeting.send("Want", SPAN_ID, STEP_REST, sorted(wanted ^ set(hints)))
        _await(meeting, "Served")
    _drain(meeting)


def _await(meeting, *names):
    while (message := meeting.step()) is None:
        pass
    if message[0] == "Everything" and meeting.link.is_peer_partial:
        return _await(meeting, *names)  # That offer is about the spans that it keeps.
    if message[0] == "Everything":
        raise AllTheSame(message[1])
    if message[0] not in names:
        raise MeetingFailed(f"the follower said {message[0]} out of turn")
    return message


def _drain(meeting):
    while not meeting.transfer.is_idle() or meeting.orphans.is_in_round() or meeting.heads.is_fetching():
        if message := meeting.step():
            raise MeetingFailed(f"the follower said {message[0]} out of turn")
