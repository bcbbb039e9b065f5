"""The two tables of docs/protocol.md: messages, and packed facts."""

import struct

from .postcard import BOOL, BYTE, BYTES, SIGNED, STRING, VARINT, fields, fixed, list_of, one_of, optional
from .sets import tally

GAUGE = fields(VARINT, fixed(4), BYTES)
SELECTION = fields(list_of(BYTE), BYTES, list_of(BYTES), BOOL)
SHORT_IDS = list_of(fixed(8))
GAUGED_PATHS = list_of(fields(BYTES, GAUGE))

MESSAGE = one_of(
    ShowChain=[],
    Chain=[BYTES],
    Refuse=[BYTES, BOOL],
    LastWords=[BYTES],
    Bye=[],
    Urgent=[list_of(BYTES), GAUGE, BYTES],
    UrgentWant=[SHORT_IDS],
    Rumours=[BYTES],
    Offer=[SHORT_IDS],
    Accept=[list_of(VARINT), BOOL],
    Facts=[BYTES, BOOL],
    Ack=[VARINT, list_of(VARINT), BOOL],
    Served=[],
    Open=[BOOL, GAUGE, list_of(fields(BYTES, GAUGE, BOOL)), fixed(16)],
    Opened=[BOOL, GAUGED_PATHS, GAUGE, fields(GAUGE, GAUGE, GAUGE), fixed(16), BYTES, BYTE],
    MoreCells=[VARINT, VARINT],
    Slice=[SELECTION, VARINT],
    Cells=[BYTES],
    Survey=[SELECTION, BOOL, BOOL],
    Parts=[GAUGED_PATHS, BOOL],
    ListIds=[SELECTION],
    Swap=[SELECTION, list_of(BYTES), VARINT],
    Ids=[list_of(BYTES)],
    Want=[SHORT_IDS],
    Close=[list_of(GAUGE), BOOL],
    Closed=[BOOL, VARINT],
    Agreed=[BOOL],
    Withheld=[list_of(BYTES)],
)

PREFIX, KEY, SIGNATURE = fixed(4), fixed(32), fixed(64)
MEMBERS = one_of(
    same=[fixed(3)],
    changed=[optional(fixed(3)), list_of(VARINT), list_of(one_of(enrolled=[PREFIX], whole=[KEY]))],
)
ITEM = one_of(
    group=[BYTE],
    raw=[BYTES],
    subkey=[PREFIX, SIGNED, KEY, SIGNATURE, SIGNATURE],
    enrollment=[PREFIX, SIGNED, KEY, BYTE, optional(STRING), list_of(BYTES), BYTE, SIGNATURE, SIGNATURE],
    plain_revocation=[PREFIX, SIGNED, SIGNATURE],
    revocation=[PREFIX, PREFIX, SIGNED, list_of(fields(BYTES, BYTES)), SIGNATURE],
    roster=[PREFIX, SIGNED, optional(STRING), VARINT, MEMBERS, SIGNATURE],
)


def gauge(ids, counters=64):
    count, total, bits = tally(ids)
    return [count, total.to_bytes(8, "little")[:4], struct.pack(f"<{counters}H", *bits[:counters]) if ids else b""]
