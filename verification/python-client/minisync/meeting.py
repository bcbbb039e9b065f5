"""A meeting in either role: admission, and the messages that both roles handle alike."""

import logging
import socket
from collections import deque

from blake3 import blake3

from . import follower, groups, leader, sets
from .facts import Role, decode, read_file, write_file
from .heads import Heads
from .items import EVERYTHING, TIERS, Items
from .link import Link, MeetingFailed
from .messages import CHANGED, MESSAGE
from .orphans import Orphans
from .packing import pack
from .reader import Reader
from .transfer import Transfer

MAX_LAST_WORDS = 224
MAX_CHAINS = 8
MAX_EARLY_MESSAGES = 20
ANNOUNCED_BYTES = 366
ANNOUNCED_CELLS = 44
NO_ACCOUNT = "RevokedIn", [], []
ABOUT_THE_PEER = {"Revocation", "Bye", "ShowChain", "Chain", "Refuse"}
log = logging.getLogger(__name__)


def dial(address, signer, members_secret, store, vouches=False):
    """Meets (host, port), adds what it learns to the store, and returns the finished Meeting."""
    return meet(_without_delay(socket.create_connection(address)), signer, members_secret, store, vouches, is_dialer=True)


def listen(server, signer, members_secret, store, vouches=False):
    """The same with the next caller on a listening socket."""
    return meet(_without_delay(server.accept()[0]), signer, members_secret, store, vouches, is_dialer=False)


def _without_delay(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def meet(connection, signer, members_secret, store, vouches, is_dialer):
    """The same over any socket that is connected."""
    connection.settimeout(120)
    with connection, connection.makefile("rwb") as stream:
        link = Link(stream, signer, store.network, members_secret, is_dialer, MESSAGE.write(announcement(store)))
        meeting = Meeting(link, signer.key, store, vouches)
        meeting.run(follower.follow if is_dialer else leader.lead)
        # Closing with bytes unread would reset the connection, and could lose our last message.
        connection.shutdown(socket.SHUT_WR)
        stream.read()
        return meeting


def announcement(store):
    """The marks of roots, admins and devices: the last one's revocation if it fits, their count and their sketch."""
    marks = Items(store).within(TIERS[0])
    marked = {mark.revoked for mark in marks}
    latest = pack([[revocation] for key, revocation in store.revocations.items() if key in marked][-1:])
    cells = sets.sketch([mark.id for mark in marks], ANNOUNCED_CELLS)
    return "Announcement", latest if len(latest) <= ANNOUNCED_BYTES else b"", len(marks), cells


class Over(Exception):
    """Unwinds whatever was waiting for a message."""


class Meeting:
    def __init__(self, link, key, store, vouches):
        self.link, self.key, self.store, self.vouches = link, key, store, vouches
        self.items, self.transfer = Items(store), Transfer(store, self.send)
        self.orphans = Orphans(self)
        self.heads = Heads(self)
        self.accounted = []  # the subtrees that are full at the peer, and for which this side has accounted
        self.accounts_heard = 0
        self.outcome = "cut"  # or "complete" or "refused"; this client names no subtrees, so never "partial"
        self.agreed = []
        self.has_changed = False  # the peer has taken back its answers about some subtree
        self.pieces = b""
        self.heard = []  # the peer's messages, but for those about orphans
        self.early = deque()  # those that came before its chain
        self.is_admitted = False

    def run(self, part):
        try:
            self._hear_announcement()
            self._admit()
            self.send(*NO_ACCOUNT)
            part(self)
        except Over:
            pass
        if self.outcome != "refused" and self.is_agreed() and self.orphans.is_done():
            self.outcome = "complete"

    def send(self, *message):
        log.debug("> %.300r", message)
        self.link.send(MESSAGE.write(message))

    def step(self):
        """Handles one message, or returns it if it is for the leader or the follower."""
        name, *fields = message = self.early.popleft() if self.early else self._receive()
        if name == "Piece":
            piece, is_last = fields
            self.pieces += piece
            if not is_last:
                return None
            name, fields, self.pieces = "Facts", [self.pieces], b""
        if name in ABOUT_THE_PEER:
            self._about_the_peer(*message)
        elif name == "Probe":
            self.transfer.on_probe(*fields)
        elif name == "Revoked":
            self._probe(*fields)
        elif name == "KnownFull":
            (self.transfer.full_at_peer,) = fields
            self._account_for(*fields)
        elif name == "LeftOut":
            if fields[0] == CHANGED:
                self.has_changed = True
        elif name == "Ack":
            self._account_for(fields[2])
            self.transfer.on_ack(*fields)
            self.heads.tell_sent()
        elif name == "Heads":
            self.heads.hear(*fields)
            self.heads.tell_sent()
        elif name == "Orphans":
            self.orphans.hear(*fields)
            if fields[0][0] == "Fingerprint":
                return self.step()  # It only goes ahead of another message.
        elif name == "RevokedIn":
            self._hear_account(*fields)
        elif name == "Keeps":
            pass  # This side does not work out which spans those scopes stand for.
        elif name == "Marks":
            pass  # The peer has no room where this side gives accounts, so all that it can say is `Through`.
        elif name in ("Facts", "Latest"):
            revoked = len(self.store.revocations)
            (self.transfer.on_facts if name == "Facts" else self.transfer.on_latest)(*fields)
            if len(self.store.revocations) > revoked and not self._is_member(self.link.peer):
                self._refuse(self.store.enrollments(self.link.peer))
        else:
            return message
        return None

    def fingerprint_of_everything(self, side):
        """`side` is 0 for the follower's, and 1 for the leader's."""
        salt = blake3(bytes([side]) + self.orphans.digest(), key=self.link.salt).digest()
        return sets.fingerprint(self.items.ids(EVERYTHING), salt)

    def agree(self, span):
        self.agreed.append(span)

    def is_agreed(self):
        reached = EVERYTHING[0]
        for start, end in sorted(self.agreed):
            reached = max(reached, end) if start <= reached else reached
        return reached == EVERYTHING[1] and not self.has_changed

    def _account_for(self, subtrees):
        """The peer has no room in these. This side names no revoked key there, and only says whether it has any."""
        marks = [*self.items.within(TIERS[0]), *self.items.within(TIERS[2])]
        sponsors = [self.store.chain(mark.fact) for mark in marks if mark.fact]
        for full in subtrees:
            if full and full not in self.accounted and any(chain[: len(full)] == full for chain in sponsors):
                self.accounted.append(full)
                self.send("RevokedIn", [], [full])

    def _hear_account(self, named, _unnamed):
        """It asks for the named keys, and does not search for the others."""
        self.accounts_heard += 1
        self._probe(key for _, keys in named for key in keys)
        self.send("Marks", ("Through", self.accounts_heard))

    def _probe(self, prefixes):
        """Whatever it does not need is dropped when it comes."""
        held = {key[:8] for key in self.store.revocations}
        self.transfer.send_acknowledged("Probe", [prefix for prefix in prefixes if prefix not in held])

    def _receive(self):
        while (message := MESSAGE.read(Reader(self.link.receive()))) == NO_ACCOUNT:
            pass
        log.debug("< %.300r", message)
        if message[0] != "Orphans":
            self.heard.append(message)
        return message

    def _hear_announcement(self):
        """Its revocations count whoever the peer proves to be. This side makes no use of the sketch."""
        message = MESSAGE.read(Reader(self.link.announced))
        if message[0] == "Announcement":
            self.heard.append(message)
            self.transfer.on_latest(message[1])

    def _admit(self):
        peer = self.link.peer
        if not self.link.shares_a_version:
            self._say_last_words()
            self.send("Bye")
            self._part(listening=True)
        if peer == self.key or peer in self.store.revocations:
            self._refuse([])
        if not self._is_member(peer):
            self._judge_chain()
        self.is_admitted = True

    def _judge_chain(self):
        self.send("ShowChain")
        refusal = None
        while (message := self._receive())[0] != "Chain":
            if message[0] == "Refuse":
                refusal = refusal or message  # Whether it gets our last words depends on its chain.
            elif message[0] in ABOUT_THE_PEER:
                self._about_the_peer(*message)
            elif len(self.early) < MAX_EARLY_MESSAGES:
                self.early.append(message)
            else:
                raise MeetingFailed("the peer says too much before it has shown its chain")
        shown = list(read_file(message[1]))
        trial = self.store.copy()
        for fact in shown:
            trial.add(fact)
        chains = [fact for fact in trial.enrollments(self.link.peer) if fact.body.role != Role.SUBKEY]
        live = [fact for fact in chains if trial.is_live(fact) and self.link.peer not in trial.revocations]
        if not live:
            self._refuse(chains, trial)
        groups.take(self.store, trial.lineage(live[0]))
        self.early.extend([refusal] if refusal else [])

    def _is_member(self, key):
        return key not in self.store.revocations and self._is_enrolled_as_member(key)

    def _is_enrolled_as_member(self, key):
        live = [fact.body.role for fact in self.store.enrollments(key) if self.store.is_live(fact)]
        return key in self.store.charter.body.roots.keys or any(role != Role.SUBKEY for role in live)

    def _about_the_peer(self, name, *fields):
        if name == "Bye":
            raise Over
        if name == "ShowChain":
            own = sorted(self.store.enrollments(self.key), key=self.store.is_live, reverse=True)[:MAX_CHAINS]
            shown = {fact.id: fact for enrollment in own for fact in groups.whole(self.store, enrollment)}
            self.send("Chain", write_file(shown.values()))
        elif name == "Refuse":
            revocation, listening = fields
            if revocation:
                groups.take_revocation(self.store, decode(revocation))
            if listening and self.is_admitted:
                self._say_last_words()
            self.send("Bye")
            self.outcome = "refused"
            raise Over
        elif self.outcome != "refused":
            raise MeetingFailed(f"the peer said {name} out of turn")

    def _refuse(self, enrollments, known=None):
        """`known` is the store with the chains that the peer has shown."""
        above = (key for fact in enrollments for key in (known or self.store).chain(fact))
        fallen = self.store.first_revoked([self.link.peer, *above])
        self.send("Refuse", self.store.revocations[fallen].encode() if fallen else b"", bool(fallen))
        self._part(listening=bool(fallen))

    def _part(self, listening):
        self.outcome, self.is_admitted, left = "refused", False, MAX_LAST_WORDS * listening
        while True:
            name, *fields = self._receive()
            if name == "Revocation" and left:
                left -= 1
                groups.take_revocation(self.store, decode(*fields))
            elif name == "LastWords":
                self.send("Bye")  # It asks for no more than the first.
                raise Over
            elif name in ABOUT_THE_PEER:
                self._about_the_peer(name, *fields)

    def _say_last_words(self):
        """The latest revocations of admins and devices."""
        keys = filter(self._is_enrolled_as_member, reversed(self.store.revocations))
        for key in list(keys)[:MAX_LAST_WORDS]:
            self.send("Revocation", self.store.revocations[key].encode())
