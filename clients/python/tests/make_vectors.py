"""Prints docs/vectors.json. From clients/python: PYTHONPATH=. python tests/make_vectors.py"""

import hashlib
import json
from dataclasses import replace

from blake3 import blake3
from nacl import bindings as sodium
from world import DATE, MEMBERS_SECRET, World, keys, signer

from minisync import facts, link, sets
from minisync.facts import ZERO, Enrollment, Quorum, Role, Unknown
from minisync.items import EVERYTHING, Items, write_bound, write_span
from minisync.messages import DECLINED, MESSAGE, MISSING
from minisync.packing import pack
from minisync.signatures import IDENTITY, ORDER, Purpose, message
from minisync.store import Store

ORDER_EIGHT = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
ONE = (1).to_bytes(32, "little")
NAMES = ["root-a", "root-b", "root-c", "admin", "tablet", "subkey"]


def scalar(text):
    return sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(text).digest())


def enrollment_of_odd_key(world, key_torsion=IDENTITY, r_torsion=IDENTITY, nonce=None):
    """Its consent satisfies the cofactored equation, with points that no ordinary signer makes."""
    root, secret, nonce = world.roots[0], scalar(b"secret"), nonce or scalar(b"nonce")

    def point(number, torsion):
        product = sodium.crypto_scalarmult_ed25519_base_noclamp(number) if any(number) else IDENTITY
        return sodium.crypto_core_ed25519_add(product, torsion)

    key, r = point(secret, key_torsion), point(nonce, r_torsion)
    k = scalar(r + key + facts.consent_message(world.network, key, root.key, Quorum()))
    s = sodium.crypto_core_ed25519_scalar_add(nonce, sodium.crypto_core_ed25519_scalar_mul(k, secret))
    return facts.sign(root.signer, world.network, root.via, DATE, Enrollment(key, Role.DEVICE, "", Quorum(), r + s))


def bad_encodings(world, enrollment, revocation, roster):
    def changed(fact, **body):
        return replace(fact, body=replace(fact.body, **body)).encode()

    data, members = roster.encode(), roster.body.members
    many = tuple(n.to_bytes(32, "big") for n in range(18))
    cosignatures = tuple((key, bytes(64)) for key in many)
    return {
        "malformed": {
            "empty": b"",
            "cut short": data[:-1],
            "version 1": b"\1" + data[1:],
            "version 3": b"\3" + data[1:],
            "an author of algorithm 2": data[:6] + b"\2" + data[7:],
            "an enrolled key of algorithm 2": enrollment.encode()[:75] + b"\2" + enrollment.encode()[76:],
            "an unknown kind with too short a body": replace(roster, body=Unknown(4, b"ab")).encode()[:-1],
            "a label that is not UTF-8": changed(enrollment, label=b"\xff"),
            "a label with a surrogate": changed(enrollment, label=b"\xed\xa0\x80"),
            "a label with an overlong form": changed(enrollment, label=b"\xc0\xaf"),
            "role 3": changed(enrollment, role=3),
            "a capital in a scope": changed(roster, team="North"),
            "an empty segment": changed(roster, team="north/"),
            "a quorum above the guardians": changed(enrollment, guardians=Quorum(2, many[:1])),
            "guardians with a quorum of 0": changed(enrollment, guardians=Quorum(0, many[:1])),
            "a quorum of all roots": changed(world.charter, roots=Quorum(3, keys(world.roots))),
            "no roots": changed(world.charter, roots=Quorum()),
            "a charter by no root": replace(world.charter, author=many[1]).encode(),
        },
        "non_canonical": {
            "a charter with a via": replace(world.charter, via=many[1]).encode(),
            "a charter with a network": replace(world.charter, network_tag=b"abcd").encode(),
            "a byte after the signature": data + b"\0",
            "members descending": changed(roster, members=members[::-1]),
            "a member twice": changed(roster, members=members[:1] * 2),
            "a cosigner twice": changed(revocation, cosignatures=cosignatures[:1] * 2),
        },
        "oversized": {
            "a scope of 129 bytes": changed(roster, team="a" * 129),
            "a label of 65 bytes": changed(enrollment, label=b"a" * 65),
            "17 guardians": changed(enrollment, guardians=Quorum(1, many[:17])),
            "17 cosigners": changed(revocation, cosignatures=cosignatures[:17]),
        },
    }


def bad_facts(world, enrollment, revocation, roster):
    def signed(fact, **body):
        author = next(signer(name) for name in NAMES if signer(name).key == fact.author)
        return facts.sign(author, world.network, fact.via, DATE, replace(fact.body, **body)).encode()

    s_plus_order = (int.from_bytes(roster.signature[32:], "little") + ORDER).to_bytes(32, "little")
    by_hash = message(Purpose.LARGE_FACT, world.network, blake3(roster.unsigned()).digest())
    cosigner = revocation.body.cosignatures[0][0]
    return {
        "foreign": {
            "another network": replace(roster, network_tag=b"abcd").encode(),
            "another charter": World(quorum=1).charter.encode(),
        },
        "badly_signed": {
            "another date": replace(roster, date=0).encode(),
            "a small fact signed by its hash": replace(roster, signature=signer("admin").sign(by_hash)).encode(),
            "S not below the order": replace(roster, signature=roster.signature[:32] + s_plus_order).encode(),
            "R of order 8": enrollment_of_odd_key(world, r_torsion=ORDER_EIGHT, nonce=ZERO).encode(),
            "a key of order 8": signed(
                enrollment, key=ORDER_EIGHT, consent=sodium.crypto_scalarmult_ed25519_base_noclamp(ONE) + ONE
            ),
            "consent to other guardians": signed(enrollment, guardians=Quorum()),
            "a wrong cosignature": signed(revocation, cosignatures=((cosigner, roster.signature),)),
        },
        "unauthorised": {
            "a team outside the scope": signed(roster, team="northern"),
            "an unknown kind under another key's enrollment": facts.sign(
                signer("tablet"), world.network, roster.via, DATE, Unknown(4, b"")
            ).encode(),
            "one guardian of two": signed(revocation, cosignatures=()),
        },
    }


def vectors():
    world = World()
    a, b, c = world.roots
    admin = world.enroll(a, "admin", Role.ADMIN, "north", [b, c], 2)
    tablet = world.enroll(admin, "tablet", scope="north/team-17")
    subkey = world.enroll(tablet, "subkey", Role.SUBKEY, "north/team-17")
    roster = world.roster(admin, "north/team-17", 1, [admin, tablet])
    world.revoke(tablet, subkey)
    revocation = world.revoke(b, admin, [c])
    world.enroll(admin, "tablet", scope="north/team-17", label="Zoë's 平板".encode(), allowance_mb=300)
    world.sign(subkey, Unknown(255, b"from a later version"))
    world.sign(admin, Unknown(4, bytes(16_267)))
    world.facts += [enrollment_of_odd_key(world, ORDER_EIGHT), enrollment_of_odd_key(world, r_torsion=ORDER_EIGHT)]
    notes = ["charter", "an admin with guardians", "a device", "a subkey", "roster", "revocation from above"]
    notes += ["revocation by guardians", "a label and an allowance", "an unknown kind"]
    notes += ["the shortest fact that is signed by its hash", "a key of mixed order", "an R of mixed order"]
    examples = world, world.facts[0], revocation, roster
    store = Store(world.charter)
    for fact in world.facts:
        store.add(fact)
    handshake_hash = bytes(range(32))
    return {
        "keys": {name: {"seed": signer(name).seed, "key": signer(name).key} for name in NAMES},
        "network": world.network,
        "valid": [describe(note, fact, store) for note, fact in zip(notes, store.facts.values(), strict=True)],
        "invalid": [
            {"note": note, "code": code, "bytes": data}
            for code, cases in (bad_encodings(*examples) | bad_facts(*examples)).items()
            for note, data in cases.items()
        ],
        "meeting": {
            "members_secret": MEMBERS_SECRET,
            "pre_shared_key": link.pre_shared_key(MEMBERS_SECRET),
            "handshake_hash": handshake_hash,
            "salt": link.meeting_salt(handshake_hash),
        },
        **set_and_messages(link.meeting_salt(handshake_hash)),
    }


def set_and_messages(salt):
    """A set with items of every tier and class, the mark of a root, evidence, and facts that are cut off."""
    world = World()
    a, b, c = world.roots
    admin = world.enroll(a, "admin", Role.ADMIN)
    tablet, stolen = world.enroll(admin, "tablet"), world.enroll(admin, "stolen")
    world.revoke(tablet, world.enroll(tablet, "subkey", Role.SUBKEY))
    world.enroll(stolen, "cut-off", Role.SUBKEY)
    world.revoke(stolen, stolen)
    world.revoke(a, c, [b])
    world.sign(tablet, Unknown(4, b""))
    world.roster(admin, "north", 1, [tablet])
    roster = world.roster(admin, "north", 2, [admin, tablet])
    store = Store(world.charter)
    for fact in world.facts:
        store.add(fact)
    items = Items(store).within(EVERYTHING)
    ids = [item.id for item in items]
    bundle, shorts, subtree = facts.write_file(world.facts[7:8]), [ids[0][:8], ids[1][:8]], [a.key, admin.key]
    span, cut = (items[2].address[:34], b"\4"), items[3].address[:36]
    messages = [
        ("Revocation", bundle),
        ("Bye",),
        ("ShowChain",),
        ("Chain", facts.write_file(world.facts[:2])),
        ("Refuse", bundle, True),
        ("Latest", pack([world.facts[7:8]])),
        ("Ask", 1, write_span(span), sets.estimator(ids, 8), 640, False, sets.sketch(ids, 2)),
        ("Contents", 1, len(ids), sets.fingerprint(ids, salt), True, ("sketched", sets.sketch(ids, 2))),
        ("Contents", 1, 2, sets.fingerprint(ids[:2], salt), False, ("listed", shorts)),
        ("Parts", 1, [write_bound(span[0], cut)], [sets.estimator(part, 8) for part in (ids[2:3], ids[3:])], True),
        ("More", 1),
        ("Cells", 1, sets.sketch(ids, 4)[2 * sets.CELL_BYTES :]),
        ("Want", 1, 1, shorts),
        ("Served", 1),
        ("Agreed", write_span(EVERYTHING), True),
        ("Crowded", subtree),
        ("Probe", shorts),
        ("Finished",),
        ("Facts", pack([[world.facts[0], roster]])),
        ("Ack", 2, [(0, MISSING), (300, DECLINED)], [subtree]),
        ("Piece", pack([[roster]])[:40], False),
    ]
    return {
        "set": {
            "facts": [fact.encode() for fact in world.facts],
            "items": [{"id": item.id, "address": item.address, "mark_of": item.revoked} for item in items],
            "counters": sets.estimator(ids)[1],
            "sketch": sets.sketch(ids, 32),
            "digest": sets.digest(ids),
            "fingerprint": sets.fingerprint(ids, salt),
        },
        "messages": [{"name": each[0], "fields": each[1:], "bytes": MESSAGE.write(each)} for each in messages],
    }


def describe(note, fact, store):
    signatures = [dict(zip(("key", "message", "signature"), each)) for each in fact.signatures(store.network)]
    return {"note": note, "id": fact.id, "bytes": fact.encode(), "signatures": signatures}


def text():
    return json.dumps(vectors(), indent=1, default=bytes.hex) + "\n"


if __name__ == "__main__":
    print(text(), end="")
