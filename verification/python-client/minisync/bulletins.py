"""As of when a key was known to be unrevoked: the bulletins of docs/protocol.md."""

from collections.abc import Iterable, Sequence

from blake3 import blake3

from .facts import Role, Unknown
from .verdicts import Verdicts

KIND = 12
SALT_BYTES = 32
NAME_BYTES = 4
NAMES_PER_VOUCHER = 4
MOST_AHEAD_SECONDS = 3600


def name(salt: bytes, key: bytes) -> bytes:
    return bytes(blake3(key, key=salt).digest(NAME_BYTES))


def voucher(salt: bytes, chain: Iterable[bytes]) -> set[bytes]:
    digest = bytes(blake3(b"".join(chain) + b"\x01", key=salt).digest(NAMES_PER_VOUCHER * NAME_BYTES))
    return {digest[at : at + NAME_BYTES] for at in range(0, len(digest), NAME_BYTES)}


def bulletin(salt: bytes, listed: Iterable[bytes]) -> Unknown:
    return Unknown(KIND, salt + b"".join(sorted({name(salt, key) for key in listed})))


def names_in(body: Unknown) -> list[bytes] | None:
    """None unless it is a well-formed bulletin."""
    data = body.data
    names = [data[at : at + NAME_BYTES] for at in range(SALT_BYTES, len(data), NAME_BYTES)]
    is_whole = len(data) >= SALT_BYTES and len(data) % NAME_BYTES == 0
    return names if body.kind == KIND and is_whole and names == sorted(set(names)) else None


class Bulletins:
    """Each signer's newest bulletin, when the clock reads `now`."""

    def __init__(self, verdicts: Verdicts, now: int) -> None:
        self.verdicts, store = verdicts, verdicts.store
        self.newest: dict[tuple[bytes, ...], tuple[int, bytes, set[bytes]]] = {}
        for fact in sorted(store.of_kind(Unknown), key=lambda fact: (-fact.date, fact.id)):
            chain, names = tuple(store.chain(fact)), names_in(fact.body)
            may_sign = len(chain) == 1 or (len(chain) == 2 and store.facts[fact.via].body.role == Role.ADMIN)
            if may_sign and names is not None and fact.date <= now + MOST_AHEAD_SECONDS:
                self.newest.setdefault(chain, (fact.date, fact.body.data[:SALT_BYTES], set(names)))

    def unrevoked_as_of(self, key: bytes) -> int | None:
        """For a trusted key."""
        enrollments = self.verdicts.live_enrollments.get(key, ())
        chains = [(*self.verdicts.store.chain(fact), key) for fact in enrollments] or [(key,)]
        return max((date for chain in chains for date in self._dates(chain)), default=None)

    def _dates(self, chain: Sequence[bytes]) -> Iterable[int]:
        for above in range(len(chain)):
            if found := self.newest.get(tuple(chain[: above + 1])):
                date, salt, names = found
                if names.isdisjoint(name(salt, key) for key in chain[above:]) or voucher(salt, chain) <= names:
                    yield date
