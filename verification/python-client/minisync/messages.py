"""The two tables of docs/protocol.md: messages, and packed facts."""

from .postcard import BOOL, BYTE, BYTES, SIGNED, STRING, VARINT, fields, fixed, list_of, one_of, optional

BOUND = fields(VARINT, BYTES)
SPAN = fields(BYTES, BOUND)
ESTIMATOR = fields(VARINT, BYTES)
SUBTREE = list_of(BYTES)
SHORT_IDS = list_of(fixed(8))
MISSING, GARBLED, DECLINED = range(3)
FULL, CHANGED, UNVOUCHED = range(3)

NAMES = SHORT_IDS, list_of(fields(fixed(8), VARINT))
ORPHANS = one_of(
    Fingerprint=[fixed(16)],
    Same=[],
    Names=[*NAMES, SHORT_IDS, list_of(fields(fixed(8), BYTE))],
    Want=[SHORT_IDS],
    Revocations=[BYTES, BOOL],
    Done=[BOOL],
    WantPages=[SHORT_IDS],
    Page=NAMES,
    Held=[fixed(16)],
    More=[fixed(32), BOOL, SHORT_IDS],
    Inquire=[list_of(fixed(3))],
    Found=[SHORT_IDS, SHORT_IDS],
)
MARKS = one_of(
    Ask=[SPAN], Listed=[SHORT_IDS], Parts=[list_of(fields(BOUND, fixed(16)))], Want=[SHORT_IDS], Through=[BYTE]
)
HEADS = one_of(
    Begin=[],
    Index=[BOOL, list_of(SUBTREE), list_of(fields(BOUND, BYTE, fixed(16)))],
    Ask=[BYTE],
    Listed=[BYTE, list_of(fields(BYTE, BYTES, fixed(6), VARINT, optional(fixed(4))))],
    Want=[BYTE, list_of(fields(BYTE, optional(VARINT)))],
    Sent=[VARINT],
)

MESSAGE = one_of(
    {"RevokedIn": 66, "Marks": 68, "Keeps": 70, "Heads": 76},
    Revocation=[BYTES],
    Bye=[],
    ShowChain=[],
    Chain=[BYTES],
    Refuse=[BYTES, BOOL],
    Latest=[BYTES],
    Ask=[BYTE, SPAN, ESTIMATOR, VARINT, BOOL],
    Contents=[BYTE, VARINT, fixed(16), BOOL, one_of(sketched=[BYTES], listed=[SHORT_IDS]), SHORT_IDS, BYTE],
    Parts=[BYTE, list_of(BOUND), list_of(ESTIMATOR), BOOL],
    More=[BYTE],
    Cells=[BYTE, BYTES],
    Want=[BYTE, BYTE, SHORT_IDS],
    Served=[BYTE],
    Agreed=[SPAN, BOOL],
    Crowded=[SUBTREE],
    Probe=[SHORT_IDS],
    Finished=[],
    Facts=[BYTES],
    Ack=[VARINT, list_of(fields(VARINT, BYTE)), list_of(SUBTREE)],
    Piece=[BYTES, BOOL],
    KnownFull=[list_of(SUBTREE)],
    LeftOut=[BYTE, list_of(SUBTREE)],
    Announcement=[BYTES, VARINT, BYTES],
    Everything=[fixed(16), BOOL],
    AskAgain=[BYTE],
    Revoked=[SHORT_IDS],
    Orphans=[ORPHANS],
    LastWords=[one_of(Names=[SHORT_IDS], Want=[SHORT_IDS], Revocations=[BYTES])],
    RevokedIn=[list_of(fields(SUBTREE, SHORT_IDS)), list_of(SUBTREE)],
    Marks=[MARKS],
    Keeps=[list_of(STRING)],
    Heads=[HEADS],
)

PREFIX, KEY, SIGNATURE = fixed(4), fixed(32), fixed(64)
GUARDIANS = fields(list_of(BYTES), BYTE)
MEMBERS = one_of(
    same=[fixed(3)],
    changed=[optional(fixed(3)), list_of(VARINT), list_of(one_of(enrolled=[PREFIX], whole=[KEY]))],
)
REVOKER = one_of(above=[BYTE], guardians=[BYTE, list_of(fields(BYTE, SIGNATURE))])
PACKED = one_of(
    group=[BYTE],
    raw=[BYTES],
    subkey=[PREFIX, SIGNED, KEY, SIGNATURE, SIGNATURE],
    enrollment=[PREFIX, SIGNED, KEY, BYTE, optional(STRING), GUARDIANS, optional(BYTES), VARINT, SIGNATURE, SIGNATURE],
    sponsors_revocation=[PREFIX, SIGNED, SIGNATURE],
    revocation=[PREFIX, SIGNED, REVOKER, SIGNATURE],
    roster=[PREFIX, SIGNED, optional(STRING), VARINT, MEMBERS, SIGNATURE],
    notice=[PREFIX, SIGNED, SIGNATURE],
    raw_revocation=[PREFIX, BYTES],
)
