"""Sending groups of facts, and taking and acknowledging the peer's."""

from collections import deque

from . import groups
from .facts import Enrollment, Revocation
from .link import MeetingFailed
from .messages import DECLINED, GARBLED, MISSING
from .packing import Unpacker, groups_of, pack
from .reader import Refused

MESSAGE_BYTES = 8192
MESSAGES_IN_FLIGHT = 4


class Transfer:
    def __init__(self, store, send):
        self.store, self.send = store, send
        self.queue, self.unacknowledged = deque(), 0
        self.declined = 0
        self.forms = []  # how each new fact was packed

    def is_idle(self):
        return not self.queue and not self.unacknowledged

    def push(self, items):
        self.queue.extend(items)
        while self.queue and self.unacknowledged < MESSAGES_IN_FLIGHT:
            packed = b""
            while self.queue and len(packed) < MESSAGE_BYTES:
                if group := groups.for_item(self.store, self.queue.popleft()):
                    packed += pack([group])
            self.send_acknowledged("Facts", packed)

    def send_acknowledged(self, *message):
        self.unacknowledged += 1
        self.send(*message)

    def on_ack(self, messages, failed, _full):
        if messages > self.unacknowledged or any(fault != DECLINED for _, fault in failed):
            raise MeetingFailed("the peer acknowledged too much, or faulted raw facts with all their ancestry")
        self.unacknowledged -= messages
        self.declined += len(failed)
        self.push([])

    def on_facts(self, packed):
        failed = []
        for index, values in enumerate(groups_of(packed)):
            try:
                self._take(values)
            except Refused as refusal:
                failed.append((index, MISSING if refusal.code == "pending" else GARBLED))
        self.send("Ack", 1, failed, [])

    def on_latest(self, packed):
        for values in groups_of(packed):
            try:
                trial, group = self._unpack(values)
            except Refused:
                continue
            if all(isinstance(fact.body, Revocation) and self.store.is_trusted(fact.body.key) for fact in group):
                self._keep(values, trial, group)

    def _take(self, values):
        trial, group = self._unpack(values)
        told = {fact.body.key for fact in group if isinstance(fact.body, Revocation)}
        for fact in self._keep(values, trial, group):
            key = fact.body.key if isinstance(fact.body, Enrollment) and self.store.is_live(fact) else None
            if key in self.store.revocations and key not in told:
                news = groups.whole(self.store, groups.revocation_of(self.store, key))
                self.send_acknowledged("Facts", pack([news]))

    def _unpack(self, values):
        trial, group = self.store.copy(), []
        for value in values:
            group.append(Unpacker(trial).rebuild(value))
            trial.add(group[-1])
        return trial, group

    def _keep(self, values, trial, group):
        new = groups.take(self.store, trial, group)
        self.forms += [value[0] for value, fact in zip(values, group) if fact in new]
        return new
