"""Python meets a real device on which a subtree is full."""

import pytest
from checks import give_both, standing
from device import Device
from world import Role

from minisync.facts import Unknown


@pytest.fixture
def device(folder, world):
    device = Device.of(folder / "device", world.roots[0].signer, [world.charter], device_allowance_bytes=4000)
    with device.serving():
        yield device


@pytest.fixture
def flooded(world, device, store, meet):
    """The key whose subtree one meeting has filled, and a subkey of it."""
    thief = world.enroll(world.roots[0], "thief")
    subkey = world.enroll(thief, "subkey", Role.SUBKEY)
    give_both(device, store, world.facts[-2:])
    for n in range(100):
        store.add(world.sign(thief, Unknown(9, b"%3d" % n)))
    meeting = meet()
    assert meeting.outcome == "cut" and meeting.transfer.declined
    return thief, subkey


def test_a_subtree_that_is_known_to_be_full_still_takes_revocations(world, device, store, meet, flooded):
    thief, subkey = flooded
    store.add(world.revoke(thief, subkey))
    meeting = meet()
    assert ("KnownFull", [[world.roots[0].key, thief.key]]) in meeting.heard
    assert not any(message[2] for message in meeting.heard if message[0] == "Ack"), "nothing is declined again"
    assert standing(device, subkey) == "revoked"
