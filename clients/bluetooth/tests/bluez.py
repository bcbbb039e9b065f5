"""The real `meetsync serve --bluetooth`, on BlueZ in a guest, meets a peer that shares no code with it:
independent_peer.py and the Python client, over Bumble. scripts/platforms/bluez runs this, and says what it needs."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

from blake3 import blake3
from bumble import hci
from bumble.device import Device as BumbleDevice
from bumble.transport import open_transport
from device import Device
from independent_peer import Beacons, Radio
from minisync.facts import Role, write_file
from minisync.items import TIERS, Items
from minisync.link import Link, MeetingFailed
from minisync.meeting import meet
from minisync.store import Store
from minisync.verdicts import Verdicts
from world import MEMBERS_SECRET, World

FACTS = 300
# Only so that a broken build fails instead of hanging.
GIVE_UP_SECONDS = 300
IN_DEBIAN = ["scripts/debian13", "run"]


async def eventually(condition):
    async with asyncio.timeout(GIVE_UP_SECONDS):
        while not (result := condition()):
            await asyncio.sleep(0.1)
    return result


class Guest:
    def __init__(self, reader, writer, log):
        self.reader, self.writer, self.log = reader, writer, log

    async def run(self, command):
        self.writer.write(command.encode() + b"\n")
        return json.loads(await self.answer() or "null")

    async def answer(self):
        return (await asyncio.wait_for(self.reader.readuntil(b"ready\n"), GIVE_UP_SECONDS)).removesuffix(b"ready\n")

    async def says(self, text):
        await eventually(lambda: text in self.log.read_text(errors="replace"))


class Peer:
    def __init__(self, bumble_device, signer, store):
        self.signer, self.store, self.sightings = signer, store, []
        self.radio = Radio(bumble_device)
        self.beacons = Beacons(MEMBERS_SECRET, lambda: Items(store).ids(TIERS[0]))

    async def is_dialed(self, beacon, as_name=False):
        await self.radio.advertise(beacon, as_name)
        stream = await asyncio.wait_for(self.radio.callers.get(), GIVE_UP_SECONDS)
        return await self.meet(stream, is_dialer=False)

    async def hears(self, hint):
        """The address and the PSM of the next advertisement with that hint."""
        start = len(self.sightings)

        def latest():
            for address, sealed in self.sightings[start:][-1:]:
                opened = sealed and self.beacons.open(sealed)
                return opened and opened[0] == hint and (address, opened[1])

        return await eventually(latest)

    async def meet(self, stream, is_dialer):
        def run(connection):
            with contextlib.suppress(MeetingFailed, BrokenPipeError, ConnectionResetError):
                return meet(connection, self.signer, MEMBERS_SECRET, self.store, True, is_dialer).outcome
            return "cut"

        return await self.over_socket(stream, run), stream.kind

    async def stall(self, stream, has_begun, may_end):
        """Dials, proves its key, and then says nothing."""

        def run(connection):
            with connection, connection.makefile("rwb") as file:
                Link(file, self.signer, self.store.network, MEMBERS_SECRET, True, b"")
                has_begun.set()
                may_end.wait(GIVE_UP_SECONDS)

        await self.over_socket(stream, run)

    async def over_socket(self, stream, run):
        """The client blocks, and wants a socket."""
        near, far = socket.socketpair()
        reader, writer = await asyncio.open_connection(sock=near)

        async def listen():
            while data := await stream.read():
                writer.write(data)
            writer.write_eof()

        async def speak():
            with contextlib.suppress(ConnectionError):
                while data := await reader.read(4096):
                    # The daemon may have ended the link with its last messages still unread here.
                    with contextlib.suppress(BrokenPipeError):
                        await stream.write(data)
            writer.close()

        carrying = asyncio.create_task(listen()), asyncio.create_task(speak())
        result = await asyncio.to_thread(run, far)
        carrying[0].cancel()
        await carrying[1]
        await stream.close()
        return result


class Story:
    """In each round both sides have 300 new facts, and one of them a revocation."""

    def __init__(self):
        self.world = World()
        self.admin = self.world.enroll(self.world.roots[0], "admin", Role.ADMIN)
        self.daemon, self.peer = (self.world.enroll(self.admin, name) for name in ("daemon", "peer"))
        self.stolen = [self.world.enroll(self.admin, f"stolen-{n}") for n in range(len(ROUNDS))]

    def news(self, revokes):
        start = len(self.world.facts)
        for _ in range(FACTS):
            self.world.enroll(self.admin, f"key-{len(self.world.facts)}")
        if revokes:
            self.world.revoke(self.admin, self.stolen.pop())
        return self.world.facts[start:]


async def play(guest, peer, bundles):
    await guest.answer()
    await guest.run("serve --bluetooth")
    await guest.says("cannot use Bluetooth: there is no adapter")
    await guest.run("plug")
    await guest.says("meeting over Bluetooth")
    await peer.radio.device.power_on()
    await peer.radio.scan(lambda *sighting: peer.sightings.append(sighting))

    async def give_news(number):
        ours, daemon_revokes = bundles[number]
        for fact in ours:
            peer.store.add(fact)
        await guest.run(f"import --yes /test/news-{number}")
        return daemon_revokes

    async def check(name, met, kind):
        assert met == ("complete", kind), met
        assert (await guest.run("audit"))["accepted_digest"] == Verdicts(peer.store).accepted_digest().hex()
        await peer.hears("same")
        print(f"passed: {name}", flush=True)

    for number, (name, daemon_dials, has_l2cap, names_psm) in enumerate(ROUNDS):
        earlier = await peer.hears("same")
        hint = "ahead" if await give_news(number) else "behind"
        address, psm = await peer.hears(hint)
        if daemon_dials:
            # A PSM on which nothing listens makes the daemon fall back to GATT.
            named = (peer.radio.psm if has_l2cap else 0xFF) if names_psm else None
            met = await peer.is_dialed(named and peer.beacons.make(named), as_name=not has_l2cap)
        else:
            stream = await peer.radio.dial(address, (psm if has_l2cap else 0) if names_psm else None)
            met = await peer.meet(stream, is_dialer=True)
        await check(name, met, "L2CAP" if has_l2cap else "GATT")
        assert (await peer.hears("same"))[0] != earlier[0], "a revocation did not change the address"

    has_begun, may_end = threading.Event(), threading.Event()
    for fact in bundles[-1]:
        peer.store.add(fact)
    stream = await peer.radio.dial(*await peer.hears("same"))
    stalled = asyncio.create_task(peer.stall(stream, has_begun, may_end))
    await eventually(has_begun.is_set)
    met = await peer.is_dialed(peer.beacons.make(peer.radio.psm))
    may_end.set()
    await stalled
    assert met == ("cut", "L2CAP"), met
    await guest.says('"the link went down"')
    print("passed: the daemon hangs up on a key that it is meeting already")

    addresses, beacons = (set(column) for column in zip(*(one for one in peer.sightings if one[1])))
    assert len(addresses) == len(beacons), f"an address or a beacon outlasted the other: {set(peer.sightings)}"
    assert all(address.is_resolvable for address in addresses)
    print(f"passed: {len(addresses)} advertisements, each with a private address and a beacon of its own")


# Whether the daemon dials, whether the peer has L2CAP, and whether the dialer takes the PSM from the beacon.
ROUNDS = [
    ("the peer dials, over L2CAP", False, True, True),
    ("the peer dials, over GATT", False, False, True),
    ("the peer dials, and reads the PSM over GATT", False, True, False),
    ("the daemon dials, over L2CAP", True, True, True),
    ("the daemon dials, and reads the PSM over GATT", True, True, False),
    ("the daemon dials, is refused L2CAP, and falls back to GATT", True, False, True),
]


def prepare(test):
    """Fills the guest's /test. Returns the peer's signer and store, and its news for each round and for the end."""
    story, bundles = Story(), []
    store = Store(story.world.charter)
    for fact in story.world.facts:
        store.add(fact)
    shutil.rmtree(test, ignore_errors=True)
    test.mkdir()
    chain = [story.world.charter, *reversed(story.world.enrollments_above(story.daemon))]
    (test / "start").write_bytes(write_bundle(story.world.facts))
    Device.of(test / "device", story.daemon.signer, chain).run("import", "--yes", test / "start")
    for number in range(len(ROUNDS)):
        daemon_revokes = number % 2 == 0
        (test / f"news-{number}").write_bytes(write_bundle(story.news(daemon_revokes)))
        bundles.append((story.news(not daemon_revokes), daemon_revokes))
    bundles.append(story.news(revokes=False))
    shutil.copy(os.environ["MEETSYNC"], test)
    shutil.copy(Path(__file__).with_name("bluez_guest.sh"), test / "init")
    return story.peer.signer, store, bundles


def write_bundle(facts):
    part = write_file(facts)
    return b"MSB1" + len(part).to_bytes(4, "little") + part + blake3(part).digest(4) + bytes(4)


@contextlib.contextmanager
def running(command, log):
    with (
        log.open("wb") as output,
        subprocess.Popen(
            [*IN_DEBIAN, *map(str, command)], stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0
        ) as process,
    ):
        try:
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def free_ports(count):
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


async def main(root, rootcanal, scratch):
    signer, store, bundles = prepare(root / "test")
    subprocess.run([*IN_DEBIAN, "mkfs.ext4", "-q", "-d", root, scratch / "disk", "1G"], check=True)
    shell = asyncio.Queue()
    server = await asyncio.start_server(lambda *ends: shell.put_nowait(ends), "127.0.0.1", 0)
    ports = dict(zip(["hci", "test", "link", "link_ble"], free_ports(4)))
    qemu = (
        f"""qemu-system-x86_64 -m 1024 -smp 2 -nic none -display none -monitor none -no-reboot
        -kernel {root}/vmlinuz -initrd {root}/initrd.img -drive file={scratch}/disk,format=raw,if=virtio -serial stdio
        -chardev socket,id=hci,host=127.0.0.1,port={ports["hci"]},nodelay=on -device virtio-serial
        -device virtconsole,chardev=hci -serial tcp:127.0.0.1:{server.sockets[0].getsockname()[1]}
        -append""".split()
        + ["root=/dev/vda rw quiet panic=-1 console=ttyS0 init=/test/init"]
    )

    with running([rootcanal, *(f"--{name}_port={port}" for name, port in ports.items())], scratch / "rootcanal.log"):
        async with asyncio.timeout(GIVE_UP_SECONDS):
            while True:
                with contextlib.suppress(ConnectionRefusedError):
                    transport = await open_transport(f"tcp-client:127.0.0.1:{ports['hci']}")
                    break
                await asyncio.sleep(0.1)
        bumble_device = BumbleDevice.with_hci("peer", hci.Address.generate_static_address(), *transport)
        with running(qemu, scratch / "guest.log"):
            try:
                guest = Guest(*await asyncio.wait_for(shell.get(), GIVE_UP_SECONDS), scratch / "guest.log")
                await play(guest, Peer(bumble_device, signer, store), bundles)
            finally:
                print((scratch / "guest.log").read_text(errors="replace"), file=sys.stderr)


if __name__ == "__main__":
    asyncio.run(main(*map(Path, sys.argv[1:])))
