"""The three sums over sets of ids: estimator, sketch and digest."""

import math
import struct

from blake3 import blake3

MAX_CELLS = 2048
CELL_BYTES = 11
U64 = 2**64 - 1


def estimator(ids, counters=64):
    words = [int.from_bytes(id[16:24], "little") for id in ids]
    return [len(words), bytes(sum(word >> j & 1 for word in words) % 256 for j in range(counters))]


def estimate(ids, their_estimator):
    """About how many items only one side has."""
    their_count, theirs = their_estimator
    count, ours = estimator(ids, len(theirs))
    walks = [(2 * (a - b) - (count - their_count) + 256) % 512 - 256 for a, b in zip(ours, theirs)]
    return max(abs(count - their_count), sum(walk**2 for walk in walks) // max(1, len(walks)))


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
        if short in found or len(found) == len(cells):
            return None
        found.add(short)
        _toggle(cells, lone >> 24)
    return found if cells and not any(cells) else None


def digest(ids):
    elements = (struct.unpack("<1024H", blake3(id, key=b"meetsync 1: element of a set....").digest(2048)) for id in ids)
    return struct.pack("<1024H", *(sum(column) % 2**16 for column in zip([0] * 1024, *elements)))


def fingerprint(ids, salt):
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
