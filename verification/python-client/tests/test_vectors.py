"""docs/vectors.json, against this implementation and against a real device."""

import json
from pathlib import Path

import make_vectors
import pytest
from device import listen_to
from nacl import bindings as sodium
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from world import signer

from minisync import facts, leader, sets
from minisync.items import EVERYTHING, write_span
from minisync.packing import Unpacker, groups_of
from minisync.reader import Refused
from minisync.store import Store

TEXT = (Path(__file__).parents[3] / "docs/vectors.json").read_text()
VECTORS = json.loads(TEXT)
VALID, INVALID = ([bytes.fromhex(case["bytes"]) for case in VECTORS[name]] for name in ("valid", "invalid"))


@pytest.fixture
def store():
    store = Store(facts.decode(VALID[0]))
    for data in VALID[1:]:
        store.add(facts.decode(data))
    return store


def test_the_file_is_what_its_generator_prints():
    assert TEXT == make_vectors.text()


def test_a_device_takes_the_valid_facts_and_refuses_the_rest(device):
    assert device.add(VALID[1:]) == ["stored"] * len(VALID[1:])
    for case in VECTORS["valid"]:
        assert device.get(f"facts/{case['id']}")["bytes"] == case["bytes"]
    assert device.add(INVALID) == [case["code"] for case in VECTORS["invalid"]]


@pytest.mark.parametrize("case", VECTORS["invalid"], ids=lambda case: case["note"])
def test_python_refuses_with_the_same_code(store, case):
    with pytest.raises(Refused) as refusal:
        store.add(facts.decode(bytes.fromhex(case["bytes"])))
    assert refusal.value.code == case["code"]


@pytest.mark.parametrize("case", VECTORS["valid"][-2:], ids=lambda case: case["note"])
def test_the_equation_without_the_eight_fails_on_mixed_order(case):
    key, message, signature = map(bytes.fromhex, case["signatures"][0].values())
    with pytest.raises(BadSignatureError):
        VerifyKey(key).verify(message, signature)


def test_the_sizes_of_revocations_are_as_specified():
    sizes = [len(data) for data in VALID if isinstance(facts.decode(data).body, facts.Revocation)]
    assert 206 in sizes and max(sizes) == 1271


@pytest.mark.parametrize("case", VECTORS["packed"]["cases"], ids=lambda case: case["note"])
def test_both_rebuild_a_packed_revocation(world, device, case, monkeypatch):
    held, store = [bytes.fromhex(data) for data in VECTORS["packed"]["held"]], Store(world.charter)
    packed, fact = bytes.fromhex(case["packed"]), facts.decode(bytes.fromhex(case["fact"]))
    device.add(held)
    for data in held:
        store.add(facts.decode(data))
    assert [Unpacker(store, values).facts for values in groups_of(packed)] == [[fact]]

    def lead(meeting):
        meeting.transfer.send_acknowledged("Facts", packed)
        meeting.step()
        assert meeting.heard[-1] == ("Ack", 1, [], [])
        meeting.send("Bye")

    monkeypatch.setattr(leader, "lead", lead)
    listen_to(device, signer("root-b"), store)
    assert device.get(f"facts/{fact.id.hex()}")["bytes"] == case["fact"]
    assert device.get("explain", key=fact.revocation.body.key.hex())["standing"] == "revoked"


def test_a_device_has_the_items_and_the_sums_of_the_set(world, device, monkeypatch):
    """It is asked about everything, and about the narrowest span around each address. It announces its marks' sketch."""
    expected, store = VECTORS["set"], Store(world.charter)
    assert set(device.add(map(bytes.fromhex, expected["facts"]))) == {"stored"}
    monkeypatch.setattr(sets, "digest", lambda _: bytes.fromhex(expected["digest"]))
    count, counters = len(expected["items"]), bytes.fromhex(expected["counters"])
    (announced,) = (message for message in VECTORS["messages"] if message["name"] == "Announcement")
    for data in expected["facts"]:
        store.add(facts.decode(bytes.fromhex(data)))

    def lead(meeting):
        def ask(span, estimator, divide=False):
            meeting.send("Ask", 0, write_span(span), estimator, 640, divide)
            _, _, *contents, hints, cells_to_come = meeting.step()
            assert (hints, cells_to_come) == ([], 0)
            return tuple(contents)

        fingerprint = sets.fingerprint([], meeting.link.salt)
        # Only the device's own counters make it think that nothing differs.
        assert ask(EVERYTHING, [count, counters]) == (count, fingerprint, False, ("sketched", b""))
        for item in expected["items"]:
            address = bytes.fromhex(item["address"])
            after = (int.from_bytes(address) + 1).to_bytes(len(address))
            assert ask((address, after), [0, b""], True)[-1] == ("listed", [bytes.fromhex(item["id"])[:8]])
        # With more items a sketch is shorter than a list.
        extra = [world.roster(world.roots[0], "extra", version, []) for version in range(60)]
        device.add(fact.encode() for fact in extra)
        ids = [bytes.fromhex(item["id"]) for item in expected["items"]] + [fact.id for fact in extra]
        form, cells = ask(EVERYTHING, [len(ids) + 1, b""])[-1]
        assert form == "sketched" and cells and cells == sets.sketch(ids, len(cells) // sets.CELL_BYTES)
        assert meeting.heard[0][2:] == (announced["fields"][1], bytes.fromhex(announced["fields"][2]))
        meeting.send("Bye")

    monkeypatch.setattr(leader, "lead", lead)
    listen_to(device, signer("root-b"), store)


@pytest.mark.parametrize("case", VECTORS["datagrams"]["cases"], ids=lambda case: case["note"])
def test_a_device_hears_each_datagram_and_passes_on_the_same(device, case):
    assert device.add(VALID[1:4]) == ["stored"] * 3
    heard = device.post("datagram", datagram=case["datagram"])
    assert heard["result"] == "revoked"
    assert device.get(f"facts/{case['id']}")["body"]["key"] == heard["key"]
    sent = bytes.fromhex(device.get("datagram", key=heard["key"], max_bytes=len(case["datagram"]) // 2)["datagram"])
    key = bytes.fromhex(VECTORS["datagrams"]["key"])
    assert sodium.crypto_aead_chacha20poly1305_ietf_decrypt(sent[12:], b"", sent[:12], key).hex() == case["packed"]
