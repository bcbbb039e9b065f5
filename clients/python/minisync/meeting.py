"""The dialer's side of a meeting with a trusted listener, where there are no floods."""

import copy
import logging
import socket
from collections import defaultdict

from . import sets
from .facts import Enrollment, Revocation, read_file, write_file
from .link import Link, MeetingFailed
from .messages import MESSAGE, gauge
from .packing import Unpacker, groups_of, pack
from .reader import Reader, Refused
from .verdicts import Verdicts

FIRST_CELLS = 16
GROUPS_PER_MESSAGE = 32
log = logging.getLogger(__name__)


def meet(address, signer, members_secret, store, caught_up=False):
    """Dials (host, port), adds what it learns to the store, and returns the finished Meeting."""
    with socket.create_connection(address, timeout=120) as connection, connection.makefile("rwb") as stream:
        meeting = Meeting(Link(stream, signer, store.network, members_secret), signer, store, caught_up)
        meeting.run()
        # Closing with bytes unread would reset the connection, and could lose our last message.
        connection.shutdown(socket.SHUT_WR)
        stream.read()
        return meeting


class Meeting:
    def __init__(self, link, signer, store, caught_up):
        self.link, self.signer, self.store, self.caught_up = link, signer, store, caught_up
        self.outcome = None
        self.heard = []  # every message of the peer's
        self.items = []  # the form in which each new fact came
        self.view = []

    def run(self):
        self._require_trusted_peer()
        while self.outcome is None:
            message = MESSAGE.read(Reader(self.link.receive()))
            log.debug("< %.300r", message)
            self.heard.append(message)
            handler = getattr(self, "on_" + message[0].lower(), None)
            if handler is None:
                self._give_up(f"this client cannot answer {message[0]}")
            handler(*message[1:])

    def on_showchain(self):
        own = [fact for fact in self.store.of_kind(Enrollment) if fact.body.key == self.signer.key]
        self._send("Chain", write_file(list(self.store.ancestry(own[:1]).values())[1:]))

    def on_refuse(self, bundle, _listening):
        for fact in read_file(bundle):
            self.store.add(fact)
        self._send("Bye")
        self.outcome = "refused"

    def on_bye(self):
        self.outcome = "cut"

    def on_urgent(self, set_aside, _gauge, cells):
        ours = self._ids(section=0)
        differing = None if set_aside else sets.difference(ours, cells)
        differing = differing or set()  # An empty want gives up, and leaves the revocations to the round.
        self._send_facts(id for id in ours if id[:8] in differing)
        self._send("UrgentWant", sorted(differing - {id[:8] for id in ours}))

    def on_rumours(self, _packed):
        """Only a head start: the same revocations come again."""

    def on_open(self, _caught_up, _gauge, floods, their_imprint):
        self.view = self._ids()
        imprint = sets.imprint(self.view, self.link.salt)
        if imprint == their_imprint:
            self._send("Agreed", self.caught_up)
            self.outcome = "complete"
            return
        if floods:
            self._give_up("this client cannot set floods aside")
        sections = [gauge(self._ids(section), 8) for section in range(3)]
        cells = sets.sketch(self.view, FIRST_CELLS)
        self._send("Opened", self.caught_up, [], gauge(self.view), sections, imprint, cells, 0)

    def on_morecells(self, start, end):
        self._send("Cells", sets.sketch(self.view, min(end, sets.MAX_CELLS))[start * sets.CELL_BYTES :])

    def on_survey(self, selection, coarse, careful):
        _, base, (rest,), _ = selection
        prefix, parts = base + rest, defaultdict(list)
        for id in self._select(selection):
            parts[sets.step(prefix, sets.path(self.store, self.store.facts[id]), coarse)].append(id)
        gauges = {step: gauge(ids, 8) for step, ids in parts.items()}
        if careful:
            for step, ids in parts.items():
                gauges[step][1] = sets.imprint(ids, self.link.salt)[:4]
        self._send("Parts", sorted(gauges.items()), coarse or sets.is_within_own(prefix))

    def on_slice(self, selection, cells):
        self._send("Cells", sets.sketch(self._select(selection), min(cells, sets.MAX_CELLS)))

    def on_listids(self, selection):
        self._send("Ids", self._select(selection))

    def on_swap(self, selection, held, most):
        self._send("Ids", [id for id in held if id not in self.store.facts])
        self._send_facts([id for id in self._select(selection) if id not in held][:most])
        self._send("Served")

    def on_want(self, short_ids):
        self._send_facts(id for id in self._ids() if id[:8] in short_ids)
        self._send("Served")

    def on_facts(self, packed, _retry):
        again = [index for index, group in enumerate(groups_of(packed)) if not self._take(group)]
        self._send("Ack", 1, again, False)
        self._require_trusted_peer()

    def on_ack(self, _messages, again, declined):
        if again or declined:
            self._give_up("the peer did not take raw facts that came with all their ancestry")

    def on_close(self, _gauges, last):
        self._send("Closed", False, 0)
        if last:
            self.outcome = "complete"

    def _take(self, group):
        """Stores all of the group, or none of it."""
        trial = copy.copy(self.store)
        trial.facts = dict(trial.facts)
        try:
            self.items += [item[0] for item in group if trial.add(Unpacker(trial).rebuild(item))]
        except Refused as refusal:
            log.debug("a group must come again: %s", refusal)
            return False
        self.store.facts = trial.facts
        return True

    def _send_facts(self, ids):
        """Each with all its ancestry, and with the revocations of the keys in that, so that no retry is needed."""
        revocations = {fact.body.key: fact for fact in self.store.of_kind(Revocation)}
        groups = []
        for id in ids:
            group, size = self.store.ancestry([self.store.facts[id]]), 0
            while size < len(group):
                size = len(group)
                keys = [fact.body.key for fact in group.values() if isinstance(fact.body, Enrollment)]
                group |= self.store.ancestry(revocations[key] for key in keys if key in revocations)
            groups.append(list(group.values())[1:])
        for start in range(0, len(groups), GROUPS_PER_MESSAGE):
            self._send("Facts", pack(groups[start : start + GROUPS_PER_MESSAGE]), False)

    def _select(self, selection):
        sections, base, continuations, _with_floods = selection
        prefixes = tuple(base + rest for rest in continuations)
        ids = (id for section in sections for id in self._ids(section))
        return [id for id in ids if sets.path(self.store, self.store.facts[id]).startswith(prefixes)]

    def _ids(self, section=None):
        facts = list(self.store.facts.values())[1:]
        return [fact.id for fact in facts if section in (None, sets.section(self.store, fact))]

    def _require_trusted_peer(self):
        if self.link.peer not in Verdicts(self.store).trusted:
            self._give_up("this client meets only devices that it already trusts")

    def _give_up(self, why):
        self._send("Bye")
        raise MeetingFailed(f"{why}; use the meetsync program for this meeting")

    def _send(self, *message):
        log.debug("> %.300r", message)
        self.link.send(MESSAGE.write(message))
