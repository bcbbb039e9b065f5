"""docs/vectors.json, against this implementation and against a real device."""

import json
from pathlib import Path

import make_vectors
import pytest
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from world import MEMBERS_SECRET, signer

from minisync import facts, sets
from minisync.meeting import meet
from minisync.messages import GAUGE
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


def test_a_device_agrees_with_the_sums_of_the_set(device, store, monkeypatch):
    """It must find the two facts that it lacks from the sketch alone, and closes only on the digest's imprint."""
    expected = VECTORS["set"]
    monkeypatch.setattr(sets, "digest", lambda _: bytes.fromhex(expected["digest"]))
    monkeypatch.setattr(sets, "sketch", lambda *_: bytes.fromhex(expected["sketch"]))
    device.add(VALID[:-2])

    def heard():
        return {name: fields for name, *fields in meet(device.address, signer("root-b"), MEMBERS_SECRET, store).heard}

    first = heard()
    assert set(first) - {"Rumours"} == {"Urgent", "Open", "Want", "Ack", "Close"}
    assert {short.hex() for short in first["Want"][0]} == {id[:16] for id in expected["ids"][-2:]}
    assert GAUGE.write(heard()["Open"][1]).hex() == expected["gauge"]
