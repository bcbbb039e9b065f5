"""Prints docs/vectors.json. From verification/python-client: PYTHONPATH=. python tests/make_vectors.py"""

import hashlib
import json
from dataclasses import replace

from blake3 import blake3
from nacl import bindings as sodium
from world import DATE, MEMBERS_SECRET, World, keys, signer

from minisync import facts, link, opening, sets
from minisync.facts import ZERO, Enrollment, Revocation, Role, Unknown
from minisync.fields import Quorum
from minisync.items import EVERYTHING, Items, write_bound, write_span
from minisync.meeting import announcement
from minisync.messages import CHANGED, DECLINED, MESSAGE, MISSING, PACKED
from minisync.packing import pack
from minisync.proofs import ByItself, ByRoots, BySponsor
from minisync.signatures import IDENTITY, ORDER, Purpose, message
from minisync.store import Store

ORDER_EIGHT = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
ONE = (1).to_bytes(32, "little")
DATAGRAM_KEY = blake3(MEMBERS_SECRET, derive_key_context="meetsync 3 datagram").digest()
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
    k = scalar(r + key + facts.consent_message(world.network, key, root.key, Quorum().hash()))
    s = sodium.crypto_core_ed25519_scalar_add(nonce, sodium.crypto_core_ed25519_scalar_mul(k, secret))
    return facts.sign(root.signer, world.network, root.via, DATE, Enrollment(key, Role.DEVICE, "", Quorum(), r + s))


def with_body(fact, **body):
    return replace(fact, body=replace(fact.body, **body))


def with_proof(revocation, **proof):
    return with_body(revocation, proof=replace(revocation.body.proof, **proof))


def with_byte(fact, at, byte):
    return fact.encode()[:at] + bytes([byte]) + fact.encode()[at + 1 :]


def bad_encodings(world, good):
    enrollment, roster, notice = good["an admin with guardians"], good["roster"], good["a notice"]
    usual, by_guardians = good["the usual revocation"], good["revocation by guardians"]
    by_roots, further_up = good["revocation by roots"], good["revocation from further up"]
    data, members = roster.encode(), roster.body.members
    many = tuple(n.to_bytes(32, "big") for n in range(18))
    votes = tuple((key, bytes(64)) for key in many)
    path = further_up.body.proof.path
    return {
        "malformed": {
            "empty": b"",
            "cut short": data[:-1],
            "version 2": with_byte(roster, 0, 2),
            "version 4": with_byte(roster, 0, 4),
            "an author of algorithm 2": with_byte(roster, 6, 2),
            "an enrolled key of algorithm 2": with_byte(enrollment, 75, 2),
            "an unknown kind with too short a body": replace(roster, body=Unknown(5, b"ab")).encode()[:-1],
            "a label that is not UTF-8": with_body(enrollment, label=b"\xff"),
            "a label with a surrogate": with_body(enrollment, label=b"\xed\xa0\x80"),
            "a label with an overlong form": with_body(enrollment, label=b"\xc0\xaf"),
            "role 3": with_body(enrollment, role=3),
            "a capital in a scope": with_body(roster, team="North"),
            "an empty segment": with_body(roster, team="north/"),
            "a quorum above the guardians": with_body(enrollment, guardians=Quorum(2, many[:1])),
            "guardians with a quorum of 0": with_body(enrollment, guardians=Quorum(0, many[:1])),
            "a quorum of 9": with_body(enrollment, guardians=Quorum(9, many[:9])),
            "a quorum of all roots": with_body(world.charter, roots=Quorum(3, keys(world.roots))),
            "no roots": with_body(world.charter, roots=Quorum()),
            "a charter by no root": replace(world.charter, author=many[1]),
            "a revocation of form 4": with_byte(usual, 75, 4),
            "a path of no consents": with_proof(usual, path=()),
            "a cosigner's place beyond the guardians": with_proof(by_guardians, votes=((2, bytes(64)),)),
            "a notice of a roster": with_body(notice, revocation=roster),
            "a notice of a notice": with_body(notice, revocation=notice),
            "an empty notice": replace(notice, body=Unknown(4, b"")),
        },
        "non_canonical": {
            "a charter with a network": replace(world.charter, network_tag=b"abcd"),
            "a byte after the signature": data + b"\0",
            "a byte after a notice's revocation": replace(notice, body=Unknown(4, usual.encode() + b"\0")),
            "members descending": with_body(roster, members=members[::-1]),
            "a member twice": with_body(roster, members=members[:1] * 2),
            "a flag of 2 before a guardians' hash": with_byte(usual, 77, 2),
            "a guardian cosigning twice": with_proof(by_guardians, votes=by_guardians.body.proof.votes * 2),
            "cosigning roots descending": with_proof(by_roots, votes=votes[1::-1]),
        },
        "oversized": {
            "a scope of 129 bytes": with_body(roster, team="a" * 129),
            "a label of 65 bytes": with_body(enrollment, label=b"a" * 65),
            "17 guardians": with_body(enrollment, guardians=Quorum(1, many[:17])),
            "9 cosigners": with_proof(by_roots, votes=votes[:9]),
            "a path of 9 consents": with_proof(further_up, path=path[:1] * 8 + path[-1:]),
        },
    }


def bad_signatures(world, good):
    def signed(fact):
        author = next(signer(name) for name in NAMES if signer(name).key == fact.author)
        return facts.sign(author, world.network, fact.via, DATE, fact.body)

    enrollment, roster, notice = good["an admin with guardians"], good["roster"], good["a notice"]
    usual, by_guardians = good["the usual revocation"], good["revocation by guardians"]
    s_plus_order = (int.from_bytes(roster.signature[32:], "little") + ORDER).to_bytes(32, "little")
    by_hash = message(Purpose.LARGE_FACT, world.network, blake3(roster.unsigned()).digest())
    small_order = {"key": ORDER_EIGHT, "consent": sodium.crypto_scalarmult_ed25519_base_noclamp(ONE) + ONE}
    (place, _), guardians = *by_guardians.body.proof.votes, by_guardians.body.proof.guardians
    return {
        "foreign": {
            "another network": replace(roster, network_tag=b"abcd"),
            "another charter": World(quorum=1).charter,
            "a notice of a foreign revocation": signed(
                with_body(notice, revocation=replace(usual, network_tag=b"abcd"))
            ),
        },
        "badly_signed": {
            "another date": replace(roster, date=0),
            "a small fact signed by its hash": replace(roster, signature=signer("admin").sign(by_hash)),
            "S not below the order": replace(roster, signature=roster.signature[:32] + s_plus_order),
            "R of order 8": enrollment_of_odd_key(world, r_torsion=ORDER_EIGHT, nonce=ZERO),
            "a key of order 8": signed(with_body(enrollment, **small_order)),
            "consent to other guardians": signed(with_body(enrollment, guardians=Quorum())),
            "a wrong cosignature": signed(with_proof(by_guardians, votes=((place, roster.signature),))),
            "a cosignature for another author": signed(replace(by_guardians, author=signer("tablet").key)),
            "a lower quorum than the consent's": signed(
                with_proof(by_guardians, guardians=replace(guardians, needed=1), votes=())
            ),
            "a path that ends at another key": signed(replace(usual, author=signer("root-b").key)),
            "another key's consent": signed(with_body(usual, key=signer("root-b").key)),
            "a notice of a badly signed revocation": signed(with_body(notice, revocation=replace(usual, date=0))),
        },
    }


def without_the_right(world, admin, tablet):
    """These are all well signed."""
    a, b, c = world.roots
    guarded = world.enroll(admin, "guarded", guardians=[a, b, tablet], quorum=2)
    rooted, looped = world.enroll(admin, "root-b"), world.enroll(tablet, "admin", Role.SUBKEY, "north/team-17")
    loop = world.enrollments_above(looped)

    def votes(author, key, *cosigners):
        signed = facts.cosignature_message(world.network, author.key, key)
        return tuple(sorted((actor.key, actor.signer.sign(signed)) for actor in cosigners))

    cases = {
        "a team outside the scope": world.roster(admin, "northern", 1, []),
        "an unknown kind under another key's enrollment": world.sign(tablet._replace(via=admin.via), Unknown(5, b"")),
        "an enrollment of a root": world.signed[rooted.via],
        "form 0 by another key": world.sign(admin, Revocation(tablet.key, ByItself())),
        "a path from a root's consent": world.revoke(admin, rooted),
        "a path with a key on it twice": world.sign(a, Revocation(admin.key, BySponsor.through(loop))),
        "one guardian of two": world.revoke(b, admin),
        "a spare cosignature": world.revoke(b, guarded, [a, tablet]),
        "the author as its own cosigner": world.revoke(b, admin, [b]),
        "guardians of a key that has none": world.revoke(b, tablet),
        "one root of two": world.revoke(a, c),
        "a root cosigning against itself": world.revoke(a, c, [c]),
        "a cosigner that is no root": world.revoke(a, c, [admin]),
        "roots, of a key that is no root": world.sign(a, Revocation(admin.key, ByRoots(votes(a, admin.key, b)))),
        "a notice of a revocation without the right": world.notice(admin, world.revoke(b, admin)),
        "a notice under another key's enrollment": world.notice(admin._replace(via=tablet.via), world.revoke(c, c)),
    }
    return {"unauthorised": cases}


def vectors():
    world = World()
    a, b, c = world.roots
    admin = world.enroll(a, "admin", Role.ADMIN, "north", [b, c], 2)
    tablet = world.enroll(admin, "tablet", scope="north/team-17")
    subkey = world.enroll(tablet, "subkey", Role.SUBKEY, "north/team-17")
    good = dict(zip(["charter", "an admin with guardians", "a device", "a subkey"], [world.charter, *world.facts]))
    labelled = world.enroll(admin, "tablet", scope="north/team-17", label="Zoë's 平板".encode(), allowance_mb=300)
    crowd = [world.enroll(admin, f"guardian-{n}") for n in range(16)]
    good |= {
        "a label and an allowance": world.signed[labelled.via],
        "roster": world.roster(admin, "north/team-17", 1, [admin, tablet]),
        "revocation by the key itself": world.revoke(subkey, subkey),
        "the usual revocation": world.revoke(tablet, subkey),
        "revocation from further up": world.revoke(a, subkey),
        "revocation by guardians": world.revoke(b, admin, [c]),
        "revocation by guardians, none of them the author": world.revoke(tablet, admin, [b, c]),
        "revocation by roots": world.revoke(a, c, [b]),
        "the largest revocation, of a key with no enrollment here": world.revoke(
            tablet, world.enroll(admin, "crowded", guardians=crowd, quorum=8), crowd[:8]
        ),
        "a notice": world.notice(admin, world.revoke(admin, tablet)),
        "an unknown kind": world.sign(subkey, Unknown(255, b"from a later version")),
        "the shortest fact that is signed by its hash": world.sign(admin, Unknown(5, bytes(16_267))),
        "a key of mixed order": enrollment_of_odd_key(world, ORDER_EIGHT),
        "an R of mixed order": enrollment_of_odd_key(world, r_torsion=ORDER_EIGHT),
    }
    bad = bad_encodings(world, good) | bad_signatures(world, good) | without_the_right(world, admin, tablet)
    handshake_hash = bytes(range(32))
    return {
        "keys": {name: {"seed": signer(name).seed, "key": signer(name).key} for name in NAMES},
        "network": world.network,
        "valid": [describe(note, fact, world.network) for note, fact in good.items()],
        "invalid": [
            {"note": note, "code": code, "bytes": case if isinstance(case, bytes) else case.encode()}
            for code, cases in bad.items()
            for note, case in cases.items()
        ],
        "meeting": {
            "members_secret": MEMBERS_SECRET,
            "pre_shared_key": link.pre_shared_key(MEMBERS_SECRET),
            "handshake_hash": handshake_hash,
            "salt": link.meeting_salt(handshake_hash),
            "opening": empty_opening(),
        },
        **set_and_messages(link.meeting_salt(handshake_hash)),
        "packed": packed_revocations(),
        "datagrams": datagram_vectors(world, good, admin, subkey),
    }


def datagram_vectors(world, good, admin, subkey):
    """Each is of the valid fact with the same note."""
    _, b, c = world.roots
    roots, by_guardians, by_roots = keys(world.roots), good["revocation by guardians"], good["revocation by roots"]

    def signers(fact, among):
        cosigners = (bytes([among.index(key)]) + signature for key, signature in fact.body.proof.cosignatures())
        return bytes([among.index(fact.author)]) + b"".join(cosigners)

    forms = {
        "revocation by the key itself": (1, subkey.via[:8] + bytes([0])),
        "the usual revocation": (1, subkey.via[:8] + bytes([1])),
        "revocation from further up": (1, subkey.via[:8] + bytes([3])),
        "revocation by guardians": (2, admin.via[:8] + signers(by_guardians, keys([b, c]))),
        "revocation by guardians, none of them the author": (0, None),
        "revocation by roots": (3, bytes([roots.index(c.key)]) + signers(by_roots, roots)),
    }
    cases = []
    for number, (note, (form, fields)) in enumerate(forms.items()):
        fact, nonce = good[note], bytes(range(number, number + 12))
        packed = bytes([form]) + (fact.date.to_bytes(4, "big") + fact.signature + fields if form else fact.encode())
        sealed = sodium.crypto_aead_chacha20poly1305_ietf_encrypt(packed, b"", nonce, DATAGRAM_KEY)
        cases.append({"note": note, "id": fact.id, "packed": packed, "datagram": nonce + sealed})
    return {"key": DATAGRAM_KEY, "cases": cases}


def empty_opening():
    """The frames of two sides that announce nothing, without their lengths."""
    dialers, listeners, handshake = bytes(range(16)), bytes(range(16, 32)), bytes(range(198))
    return {
        "dialers_handshake": handshake,
        "dialers_announcement": opening.announce(MEMBERS_SECRET, opening.DIALERS, dialers, b"", handshake),
        "listeners_announcement": opening.announce(MEMBERS_SECRET, opening.LISTENERS, listeners, b""),
        "echo": opening.echo(MEMBERS_SECRET, dialers, listeners),
    }


def packed_revocations():
    """Each case is one message of facts, for a device that holds the enrollments in `held`."""
    world = World()
    a, b, c = world.roots
    admin = world.enroll(a, "admin", Role.ADMIN)
    first, second, third, fourth, fifth, sixth = (
        world.enroll(admin, f"tablet-{n}", guardians=[b, c], quorum=2) for n in range(6)
    )
    held, elsewhere = list(world.facts), world.enroll(b, "tablet-5")

    def against(target, name, fact, *revoker, since=0):
        return name, target.via[:4], fact.date - since, *revoker, fact.signature

    by_sponsor, by_itself, by_root = world.revoke(admin, first), world.revoke(second, second), world.revoke(a, third)
    by_guardians, by_another = world.revoke(b, fourth, [c]), world.revoke(b, elsewhere)
    guardians = "guardians", keys([b, c]).index(b.key), by_guardians.body.proof.votes
    notice = world.notice(admin, world.revoke(admin, fifth))
    in_notice = against(fifth, "sponsors_revocation", notice.revocation, since=notice.date)
    cases = {
        "by the sponsor": (by_sponsor, against(first, "sponsors_revocation", by_sponsor)),
        "by the key itself": (by_itself, against(second, "revocation", by_itself, ("above", 0))),
        "from further up": (by_root, against(third, "revocation", by_root, ("above", 2))),
        "by guardians": (by_guardians, against(fourth, "revocation", by_guardians, guardians)),
        "in a notice": (notice, against(admin, "notice", notice), in_notice),
        "by another sponsor": (by_another, ("raw_revocation", sixth.via[:4], by_another.encode())),
    }
    return {
        "held": [fact.encode() for fact in held],
        "cases": [
            {"note": note, "packed": b"".join(map(PACKED.write, values)), "fact": fact.encode()}
            for note, (fact, *values) in cases.items()
        ],
    }


def set_and_messages(salt):
    """A set with items of every tier and class, the mark of a root, a notice, and facts that are cut off."""
    world = World()
    a, b, c = world.roots
    admin = world.enroll(a, "admin", Role.ADMIN)
    tablet, stolen = world.enroll(admin, "tablet"), world.enroll(admin, "stolen")
    world.revoke(tablet, world.enroll(tablet, "subkey", Role.SUBKEY))
    world.notice(admin, world.revoke(admin, world.enroll(stolen, "cut-off", Role.SUBKEY)))
    revocation = world.revoke(stolen, stolen)
    world.revoke(a, c, [b])
    world.sign(tablet, Unknown(5, b""))
    world.roster(admin, "north", 1, [tablet])
    roster = world.roster(admin, "north", 2, [admin, tablet])
    store = Store(world.charter)
    for fact in world.facts:
        store.add(fact)
    items = Items(store).within(EVERYTHING)
    ids = [item.id for item in items]
    shorts, subtree = [ids[0][:8], ids[1][:8]], [a.key, admin.key]
    span, cut = (items[2].address[:34], b"\4"), items[3].address[:36]
    messages = [
        ("Revocation", revocation.encode()),
        ("Bye",),
        ("ShowChain",),
        ("Chain", facts.write_file(world.facts[:2])),
        ("Refuse", revocation.encode(), True),
        ("Latest", pack([[revocation]])),
        ("Ask", 1, write_span(span), sets.estimator(ids, 8), 640, False),
        ("Contents", 1, len(ids), sets.fingerprint(ids, salt), True, ("sketched", sets.sketch(ids, 2)), shorts, 1),
        ("Contents", 1, 2, sets.fingerprint(ids[:2], salt), False, ("listed", shorts), [], 0),
        ("Parts", 1, [write_bound(span[0], cut)], [sets.estimator(part, 8) for part in (ids[2:3], ids[3:])], True),
        ("More", 1),
        ("Cells", 1, sets.sketch(ids, 4)[2 * sets.CELL_BYTES :]),
        ("Want", 1, 1, shorts),
        ("Served", 1),
        ("Agreed", write_span(EVERYTHING), True),
        ("Crowded", subtree),
        ("Probe", [admin.key[:8], tablet.key[:8]]),
        ("Finished",),
        ("Facts", pack([[world.facts[0], roster]])),
        ("Ack", 2, [(0, MISSING), (300, DECLINED)], [subtree]),
        ("Piece", pack([[roster]])[:40], False),
        ("KnownFull", [subtree]),
        ("LeftOut", CHANGED, [subtree]),
        announcement(store),
        ("AskAgain", 2),
        ("Revoked", shorts),
        ("Everything", sets.fingerprint(ids, blake3(b"\1", key=salt).digest()), True),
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


def describe(note, fact, network):
    signatures = [dict(zip(("key", "message", "signature"), each)) for each in fact.signatures(network)]
    return {"note": note, "id": fact.id, "bytes": fact.encode(), "signatures": signatures}


def text():
    return json.dumps(vectors(), indent=1, default=bytes.hex) + "\n"


if __name__ == "__main__":
    print(text(), end="")
