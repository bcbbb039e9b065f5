"""The items that two devices compare, their addresses, and spans of those."""

from bisect import bisect_left
from collections import namedtuple
from os.path import commonprefix

from blake3 import blake3

from .facts import Enrollment, Role, Roster
from .reader import Refused

EVERYTHING = b"\0", b"\4"
TIERS = [(bytes([tier]), bytes([tier + 1])) for tier in range(4)]
MAX_ADDRESS_BYTES = 512
CLASS_OF_ROLE = {Role.ADMIN: 0, Role.DEVICE: 1, Role.SUBKEY: 3}

# A mark has the `revoked` key, and as its `fact` an enrollment of its slot, or none for a root.
Item = namedtuple("Item", "address id fact revoked")


class Items:
    """A store's items in order of address. They are worked out from scratch whenever it has grown."""

    def __init__(self, store):
        self.store, self.size, self.items = store, 0, []

    def within(self, span):
        if self.size != len(self.store.facts):
            self.size, self.items = len(self.store.facts), _all(self.store)
        start, end = (bisect_left(self.items, bound, key=lambda item: item.address) for bound in span)
        return self.items[start:end]

    def ids(self, span):
        return [item.id for item in self.within(span)]

    def named(self, short_ids):
        wanted = set(short_ids)
        return [item for item in self.within(EVERYTHING) if item.id[:8] in wanted]

    def cuts(self, span, parts=16):
        """Bounds that divide this side's items about evenly."""
        items = self.within(span)
        stride = len(items) // parts + 1
        return [item.address for item in items[stride::stride]]


def mark(chain, role, key, enrollment=None):
    id = blake3(bytes([role]) + b"".join(chain) + key, key=b"meetsync 2: a key is revoked....").digest()
    tier = 2 if role == Role.SUBKEY else 0
    return Item(_address(tier, chain, CLASS_OF_ROLE[role], key[:4], id), id, enrollment, key)


def divided(span, cuts):
    return list(zip([span[0], *cuts], [*cuts, span[1]]))


def write_bound(before, address):
    shared = len(commonprefix([before, address]))
    return [shared, address[shared:]]


def read_bound(before, bound):
    shared, rest = bound
    address = before[:shared] + rest
    if shared > len(before) or address <= before or len(address) > MAX_ADDRESS_BYTES:
        raise Refused("malformed", "a bound is not above the one before it")
    return address


def write_span(span):
    return [span[0], write_bound(*span)]


def read_span(written):
    start, end = written[0], read_bound(*written)
    if start < EVERYTHING[0] or end > EVERYTHING[1]:
        raise Refused("malformed", "a span lies outside the tiers")
    return start, end


def _all(store):
    found = [mark([], Role.ADMIN, root) for root in store.charter.body.roots.keys if root in store.revocations]
    for fact in store.facts.values():
        if fact.via and store.is_live(fact):
            chain, body = store.chain(fact), fact.body
            found.append(Item(_address_of_fact(chain, fact), fact.id, fact, None))
            if isinstance(body, Enrollment) and body.key in store.revocations:
                found.append(mark(chain, body.role, body.key, fact))
    # Several enrollments in one slot give one mark.
    return sorted({item.id: item for item in found}.values(), key=lambda item: item.address)


def _address_of_fact(chain, fact):
    body = fact.body
    if isinstance(body, Enrollment):
        return _address(3 if body.role == Role.SUBKEY else 1, chain, CLASS_OF_ROLE[body.role], body.key[:4], fact.id)
    if isinstance(body, Roster):
        return _address(3, chain, 2, body.team.encode() + b"\0" + (2**64 - 1 - body.version).to_bytes(8), fact.id)
    return _address(3, chain, 4, b"", fact.id)


def _address(tier, chain, kind, sorted_by, id):
    return bytes([tier]) + b"".join(b"\1" + key for key in chain) + bytes([0, kind]) + sorted_by + id
