"""Comparing each chain's highest roster for each team, ahead of the history. This side lists all its own."""

from __future__ import annotations

from dataclasses import dataclass
from itertools import groupby
from os.path import commonprefix
from typing import TYPE_CHECKING, Any

from blake3 import blake3

from .facts import Roster
from .items import TIERS, Item, Items, read_bound, write_bound
from .link import MeetingFailed

if TYPE_CHECKING:
    from .meeting import Meeting

HEADS_PER_PAGE = 128
MAX_PAGES = 256
PAGES_AT_ONCE = 8
VERSION_AND_ID_BYTES = 8 + 32

# A head as the peer lists it: the team, the hash of the chain, the version, and the hash of the members or None.
Entry = tuple[bytes, bytes, int, bytes | None]


@dataclass(frozen=True)
class Head:
    address: bytes  # up to and including the zero after the team
    chain: bytes  # as in an address
    team: bytes
    version: int
    rosters: tuple[Item, ...]  # one, or two with different lists

    def members(self) -> bytes | None:
        """The hash of its members' keys, unless it has several lists."""
        return blake3(b"".join(self.rosters[0].fact.body.members)).digest() if len(self.rosters) == 1 else None

    def encode(self) -> bytes:
        return self.chain + self.team + b"\0" + self.version.to_bytes(8) + (self.members() or bytes(32))


def heads_of(items: Items) -> list[Head]:
    """In order of address, which puts a chain's highest version of a team first."""
    rosters = (item for item in items.within(TIERS[3]) if isinstance(item.fact.body, Roster))
    heads = []
    for address, group in groupby(rosters, key=lambda item: item.address[:-VERSION_AND_ID_BYTES]):
        signed = list(group)
        top = signed[0].fact
        lists = {item.fact.body.members: item for item in signed if item.fact.body.version == top.body.version}
        chain = b"".join(b"\1" + key for key in items.store.chain(top)) + b"\0"
        heads.append(Head(address, chain, top.body.team.encode(), top.body.version, tuple(lists.values())[:2]))
    return heads


class Heads:
    def __init__(self, meeting: Meeting) -> None:
        self.meeting = meeting
        self.key = blake3(meeting.link.salt, derive_key_context="meetsync 3 heads").digest()
        # What this side offers.
        self.pages: list[list[Head]] | None = None
        self.wants_heard = self.wants_served = 0
        self.owed: set[bytes] = set()
        # What it fetches.
        self.has_index = False
        self.to_ask: list[int] = []
        self.asked: set[int] = set()
        self.entries: list[Entry] = []
        self.wants_said = self.wants_sent = 0

    def begin(self) -> None:
        self.say("Begin")
        self._say_index()

    def is_fetching(self) -> bool:
        """It does not wait for the index, since a peer that knows no heads sends none."""
        return bool(self.asked) or self.wants_sent < self.wants_said

    def uncovered(self) -> list[Entry]:
        """Of the heads that the peer has listed. Only the store can show that one has come."""
        own = self._own()
        return [entry for entry in self.entries if not self._covers(own.get(entry[:2]), entry)]

    def say(self, *message: Any) -> None:
        self.meeting.send("Heads", message)

    def hear(self, message: tuple[Any, ...]) -> None:
        match message:
            case ("Begin",) if self.pages is None:
                self._say_index()
            case ("Index", _vouches, _unlisted, pages) if self.pages is not None and not self.has_index:
                self._hear_index(pages)
            case ("Ask", page) if self.pages and page < len(self.pages):
                self._say_listed(page, self.pages[page])
            case ("Listed", page, listed) if page in self.asked:
                self._hear_listed(page, listed)
            case ("Want", page, places) if self.pages and page < len(self.pages):
                self._serve(self.pages[page], [place for place, _held in places])
            case ("Sent", wants) if wants <= self.wants_said:
                self.wants_sent = wants
            case _:
                raise MeetingFailed(f"the peer said {message[0]} about heads, out of turn")

    def tell_sent(self) -> None:
        """To be called whenever facts may have left."""
        queue = self.meeting.transfer.queue
        if self.wants_served < self.wants_heard and self.owed.isdisjoint(item.id for item in queue):
            self.wants_served, self.owed = self.wants_heard, set()
            self.say("Sent", self.wants_served)

    def _hash(self, data: bytes, length: int) -> bytes:
        return blake3(data, key=self.key).digest(length)

    def _fingerprint(self, heads: list[Head]) -> bytes:
        return self._hash(b"".join(head.encode() for head in heads), 16)

    def _entry(self, head: Head) -> Entry:
        members = head.members()
        return head.team, self._hash(head.chain, 6), head.version, members and self._hash(members, 4)

    def _own(self) -> dict[tuple[bytes, bytes], Head]:
        return {self._entry(head)[:2]: head for head in heads_of(self.meeting.items)}

    def _covers(self, own: Head | None, entry: Entry) -> bool:
        if own is None or own.version < entry[2]:
            return False
        return own.version > entry[2] or own.members() is None or self._entry(own) == entry

    def _say_index(self) -> None:
        heads = heads_of(self.meeting.items)
        pages = [heads[at : at + HEADS_PER_PAGE] for at in range(0, len(heads), HEADS_PER_PAGE)] or [[]]
        bounds = [TIERS[3][0], *(page[0].address for page in pages[1:]), TIERS[3][1]]
        self.pages = pages[:MAX_PAGES]
        index = [[write_bound(*bounds[n : n + 2]), 0, self._fingerprint(page)] for n, page in enumerate(self.pages)]
        self.say("Index", self.meeting.vouches, [], index)

    def _say_listed(self, page: int, heads: list[Head]) -> None:
        listed, before = [], b""
        for team, *rest in map(self._entry, heads):
            shared = len(commonprefix([before, team]))
            listed.append([shared, team[shared:], *rest])
            before = team
        self.say("Listed", page, listed)

    def _serve(self, heads: list[Head], places: list[int]) -> None:
        if any(place >= len(heads) for place in places):
            raise MeetingFailed("the peer wants a head that was not listed")
        rosters = [item for place in places for item in heads[place].rosters]
        self.wants_heard += 1
        self.owed.update(item.id for item in rosters)
        self.meeting.transfer.queue.extendleft(reversed(rosters))
        self.meeting.transfer.push([])

    def _hear_index(self, pages: list[Any]) -> None:
        own, start, differing = heads_of(self.meeting.items), TIERS[3][0], []
        for page, (bound, turn, fingerprint) in enumerate(pages):
            end = read_bound(start, bound)
            if fingerprint != self._fingerprint([head for head in own if start <= head.address < end]):
                differing.append((turn, page))
            start = end
        self.has_index, self.to_ask = True, [page for _, page in sorted(differing)]
        self._ask_on()

    def _hear_listed(self, page: int, listed: list[Any]) -> None:
        own, team, wanted = self._own(), b"", []
        for place, (shared, rest, signer, version, members) in enumerate(listed):
            team = team[:shared] + rest
            entry, held = (team, signer, version, members), own.get((team, signer))
            self.entries.append(entry)
            if not self._covers(held, entry):
                wanted.append([place, held.version if held else None])
        if wanted:
            self.wants_said += 1
            self.say("Want", page, wanted)
        self.asked.remove(page)
        self._ask_on()

    def _ask_on(self) -> None:
        while self.to_ask and len(self.asked) < PAGES_AT_ONCE:
            self.asked.add(page := self.to_ask.pop(0))
            self.say("Ask", page)
