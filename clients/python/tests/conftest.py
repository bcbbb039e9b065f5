import tempfile
from pathlib import Path

import pytest
from device import Device
from world import World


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
