import tempfile
from pathlib import Path

import pytest
from checks import give_both
from device import Device, call, listen_to
from world import World, bad_week

from minisync.store import Store


@pytest.fixture
def folder():
    """Shorter than pytest's own, since a socket's path holds about 100 bytes."""
    with tempfile.TemporaryDirectory() as name:
        yield Path(name)


@pytest.fixture
def world():
    return World()


@pytest.fixture
def device(folder, world):
    with Device.of(folder / "device", world.roots[0].signer, [world.charter]).serving() as device:
        yield device


@pytest.fixture(params=[call, listen_to], ids=["dialer", "listener"])
def meet(request, device, me, store):
    return lambda who=me, store=store, **options: request.param(device, who.signer, store, **options)


@pytest.fixture
def me(world):
    return bad_week(world)


@pytest.fixture
def store(world, device, me):
    """The same facts as the device holds."""
    store = Store(world.charter)
    give_both(device, store, world.facts)
    return store
