"""Sending groups of facts, and taking and acknowledging the peer's."""

from collections import deque

from . import groups
from .facts import Enrollment
from .link import MeetingFailed
from .messages import DECLINED, FULL, GARBLED, MISSING
from .packing import Unpacker, groups_of, pack
from .reader import Refused

MESSAGE_BYTES = 8192
MESSAGES_IN_FLIGHT = 4
AGAINST_AN_ENROLLMENT = "sponsors_revocation", "revocation", "raw_revocation"


class Transfer:
    def __init__(self, store, send):
        self.store, self.send = store, send
        self.queue, self.unacknowledged = deque(), 0
        self.declined = 0
        self.full_at_peer, self.left_out = [], []
        self.forms = []  # how each new fact was packed

    def is_idle(self):
        return not self.queue and not self.unacknowledged

    def push(self, items):
        self.queue.extend(items)
        while self.queue and self.unacknowledged < MESSAGES_IN_FLIGHT:
            packed = b""
            while self.queue and len(packed) < MESSAGE_BYTES:
                item = self.queue.popleft()
                if not self._is_held_back(item) and (group := groups.for_item(self.store, item)):
                    packed += pack([group])
            self.send_acknowledged("Facts", packed)

    def send_acknowledged(self, *message):
        self.unacknowledged += 1
        self.send(*message)

    def on_ack(self, messages, failed, _full):
        if messages > self.unacknowledged or any(fault != DECLINED for _, fault in failed):
            raise MeetingFailed("the peer acknowledged too much, or faulted raw facts with their whole chain")
        self.unacknowledged -= messages
        self.declined += len(failed)
        self.push([])

    def on_facts(self, packed):
        failed = []
        for index, values in enumerate(groups_of(packed)):
            group = Unpacker(self.store, values)
            if refusals := self._take(group):
                failed.append((index, MISSING if any(each.code == "pending" for each in refusals) else GARBLED))
            elif values[0][0] in AGAINST_AN_ENROLLMENT and group.facts[0].body.key not in self.store.revocations:
                # The enrollment that it names is dead here, and may only begin like the sender's.
                failed.append((index, MISSING))
            self._answer(group.facts)
        self.send("Ack", 1, failed, [])

    def on_latest(self, packed):
        for values in groups_of(packed):
            self._take(Unpacker(self.store, values), only_revocations=True)

    def on_probe(self, prefixes):
        wanted = set(prefixes)
        self._send_now(revocation for key, revocation in self.store.revocations.items() if key[:8] in wanted)
        self.send("Ack", 1, [], [])

    def _take(self, group, only_revocations=False):
        """Returns why not all of it was taken."""
        refusals, new = group.refusals, [id for id in group.forms if id not in self.store.facts]
        if refusals or only_revocations:
            for fact in group.facts:
                groups.take_revocation(self.store, fact)
        else:
            try:
                groups.take(self.store, group.facts)
            except Refused as refusal:
                refusals = [refusal]
        self.forms += [group.forms[id] for id in new if id in self.store.facts]
        return refusals

    def _answer(self, facts):
        """The peer has sent these. It must hear of each key that they enroll and that is revoked here."""
        told = {fact.revocation.body.key for fact in facts if fact.revocation}
        enrolled = (fact.body.key for fact in facts if isinstance(fact.body, Enrollment))
        revoked = self.store.revocations
        self._send_now(revoked[key] for key in enrolled if key in revoked and key not in told)

    def _send_now(self, revocations):
        for revocation in revocations:
            self.send_acknowledged("Facts", pack([[revocation]]))

    def _is_held_back(self, item):
        """The peer takes nothing but revocations in a subtree that it knows to be full."""
        chain = [] if item.revoked or not self.full_at_peer else self.store.chain(item.fact)
        full = next((full for full in self.full_at_peer if chain and chain[: len(full)] == full), None)
        if full and full not in self.left_out:
            self.left_out.append(full)
            self.send("LeftOut", FULL, [full])
        self.declined += full is not None
        return full is not None
