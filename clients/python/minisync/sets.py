"""Sections, paths, and the three sums over sets of ids: tally, sketch and digest."""

import math
import struct

from blake3 import blake3

from .facts import Revocation, Role

MAX_CELLS = 2048
CELL_BYTES = 11
LINK_BYTES = 33
U64 = 2**64 - 1


def section(store, fact):
    if not isinstance(fact.body, Revocation):
        return 2
    return 1 if store.grant(fact.body.enrollment, fact.body.key).role == Role.SUBKEY else 0


def path(store, fact):
    return b"".join(b"\1" + key for key in store.chain(fact)) + b"\0" + fact.id


def step(prefix, path, coarse):
    """How a path goes on after a prefix, for a survey. Past a lane's 00, it is always one byte."""
    if is_within_own(prefix):
        return path[len(prefix) :][:1]
    rest, into_link = path[len(prefix) :], len(prefix) % LINK_BYTES
    if into_link == 0 and rest[0] == 0:
        return rest[:1]
    return rest[: 1 + (into_link == 0)] if coarse else rest[: LINK_BYTES - into_link]


def is_within_own(prefix):
    return 0 in prefix[::LINK_BYTES]


def tally(ids):
    """(count, sum, counters)"""
    bits = [int.from_bytes(id[16:24], "little") for id in ids]
    total = sum(int.from_bytes(id[8:16], "little") for id in ids) & U64
    return len(ids), total, [sum(word >> j & 1 for word in bits) % 2**16 for j in range(64)]


def sketch(ids, size):
    cells = [0] * size
    for id in ids:
        _toggle(cells, int.from_bytes(id[:8], "big"))
    return b"".join(cell.to_bytes(CELL_BYTES, "big") for cell in cells)


def difference(ids, their_sketch):
    """The short ids that only one side has, or None if the sketch is too small to tell."""
    cells = [int.from_bytes(cell, "big") for (cell,) in struct.iter_unpack(f"{CELL_BYTES}s", their_sketch)]
    for id in ids:
        _toggle(cells, int.from_bytes(id[:8], "big"))
    found = set()
    while lone := next((cell for cell in cells if cell and cell == _entry(cell >> 24)), None):
        short = (lone >> 24).to_bytes(8, "big")
        if short in found:
            return None
        found.add(short)
        _toggle(cells, lone >> 24)
    return found if cells and not any(cells) else None


def digest(ids):
    lanes = [0] * 1024
    for id in ids:
        element = struct.unpack("<1024H", blake3(id, key=b"meetsync 1: element of a set....").digest(2048))
        lanes = [(a + b) % 2**16 for a, b in zip(lanes, element)]
    return struct.pack("<1024H", *lanes)


def imprint(ids, salt):
    return blake3(digest(ids), key=salt).digest(16)


def _mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & U64
    x = (x ^ x >> 27) * 0x94D049BB133111EB & U64
    return x ^ x >> 31


def _entry(short):
    return short << 24 | _mix(short ^ U64) >> 40


def _toggle(cells, short):
    entry, state, index = _entry(short), short, 0
    while index < len(cells):
        cells[index] ^= entry
        state = (state + 0x9E3779B97F4A7C15) & U64
        u = ((_mix(state) >> 32) + 1) / 2**32
        index += math.floor((index + 1.5) * (1 / math.sqrt(u) - 1)) + 1
