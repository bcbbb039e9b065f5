"""Swapping the revocations of keys that have no live enrollment. This side names all its own, and takes any."""

from __future__ import annotations

from collections import deque
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from blake3 import blake3

from . import sets
from .facts import read_file, write_file
from .link import MeetingFailed
from .reader import Refused

if TYPE_CHECKING:
    from .meeting import Meeting

MAX_NAMED = 4096
KEYS_AT_ONCE = 128
PAGES_AT_ONCE = 32
MAX_ROUNDS = 2


class Orphans:
    def __init__(self, meeting: Meeting) -> None:
        self.meeting, self.store = meeting, meeting.store
        self.rounds = 0
        self.is_same = False
        self.followers: bytes | None = None  # the fingerprint that the follower has told last
        self.is_asking = self.is_peer_asking = False
        self.pages: deque[bytes] = deque()
        self.pages_awaited = 0
        self.wanted: deque[bytes] = deque()
        self.seen: set[bytes] = set()  # keys and pages, none of which may be asked for twice

    def digest(self) -> bytes:
        """Of all the revoked keys."""
        return blake3(sets.digest(self.store.revocations), derive_key_context="meetsync 3 sum of revoked keys").digest()

    def fingerprint(self) -> bytes:
        return blake3(self.digest(), key=self.meeting.link.salt).digest()[:16]

    def is_in_round(self) -> bool:
        return self.is_asking or self.is_peer_asking

    def is_done(self) -> bool:
        return not self.is_in_round() and (self.is_same or self.rounds == MAX_ROUNDS)

    def begin_round(self) -> None:
        self.rounds += 1
        self.is_asking = self.is_peer_asking = True
        held = self.store.revocations.items()
        named = [(key[:8], fact.author[:8]) for key, fact in held if not self.store.is_enrolled(key)][-MAX_NAMED:]
        signers = sorted({signer for _, signer in named})
        self.say("Names", signers, [(key, signers.index(signer)) for key, signer in named], [], [])

    def say(self, *message: Any) -> None:
        self.meeting.send("Orphans", message)

    def hear(self, message: tuple[Any, ...]) -> None:
        match message:
            case ("Fingerprint", fingerprint):
                self.followers = fingerprint
            case ("Same",):
                self.is_same = True
            case ("Names", _signers, keys, chosen, further):
                if not self.is_in_round():
                    self.begin_round()
                self.pages += self._unseen([*chosen, *(tag for tag, _ in further)])
                self._hear_names(keys)
            case ("Page", _signers, keys):
                self.pages_awaited -= 1
                self._hear_names(keys)
            case ("Want", keys):
                facts = (fact for key, fact in self.store.revocations.items() if key[:8] in keys)
                self.say("Revocations", write_file(facts), True)
            case ("Revocations", facts, is_last):
                for fact in read_file(facts):
                    with suppress(Refused):
                        if fact.revocation:
                            self.store.add(fact.revocation)
                if is_last:
                    self._ask_on()
            case ("Done", _is_disk_full):
                self.is_peer_asking = False
            case ("Held" | "More", *_):
                pass
            case _:
                raise MeetingFailed(f"the peer said {message[0]} about orphans, with no cause")

    def _unseen(self, names: list[bytes]) -> list[bytes]:
        new = [name for name in dict.fromkeys(names) if name not in self.seen]
        self.seen.update(new)
        return new

    def _hear_names(self, keys: list[tuple[bytes, int]]) -> None:
        held = {key[:8] for key in self.store.revocations}
        self.wanted += self._unseen([key for key, _ in keys if key not in held])
        if not self.pages_awaited:
            self._ask_on()

    def _ask_on(self) -> None:
        if self.wanted:
            self.say("Want", _take(self.wanted, KEYS_AT_ONCE))
        elif self.pages:
            self.pages_awaited = min(len(self.pages), PAGES_AT_ONCE)
            self.say("WantPages", _take(self.pages, PAGES_AT_ONCE))
        else:
            self.is_asking = False
            self.say("Done", False)


def _take(queue: deque[bytes], most: int) -> list[bytes]:
    return [queue.popleft() for _ in range(min(most, len(queue)))]
