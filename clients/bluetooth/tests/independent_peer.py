"""docs/bluetooth.md over Bumble, written from that page alone. It tests the page, so keep it apart from radio.py."""

import asyncio
import base64
import os
import re
import struct
from contextlib import suppress

from blake3 import blake3
from bumble.core import UUID, AdvertisingData, BaseBumbleError
from bumble.device import Peer
from bumble.gatt import Characteristic, CharacteristicValue, Service
from bumble.hci import Address
from bumble.l2cap import LeCreditBasedChannelSpec

SERVICE, PSM, TO_LISTENER, TO_DIALER = (UUID(f"1e19335{n}-0fab-421b-9012-aecdd70b9241") for n in range(4))
WINDOW, UNIT, MOST_OWED, END = 8192, 64, 2048, 255
LINGER_SECONDS = 1
CHANNEL = dict(mtu=2048, mps=247, max_credits=WINDOW // 247)


class Beacons:
    """`marks` gives the ids of the marks of tier 0."""

    def __init__(self, members_secret, marks):
        self.key = blake3(members_secret, derive_key_context="meetsync 3 beacon").digest()
        self.marks = marks

    def hash(self, domain, data):
        return blake3(bytes([domain]) + data, key=self.key).digest()

    def summary(self, nonce):
        marks, sums = list(self.marks()), [0] * 1024
        for mark in marks:
            numbers = struct.unpack("<1024H", blake3(mark, key=b"meetsync 1: element of a set....").digest(2048))
            sums = [(a + b) % 65536 for a, b in zip(sums, numbers)]
        return len(marks) % 65536, blake3(struct.pack("<1024H", *sums), key=self.hash(2, nonce)).digest(3)

    def masked(self, tag, data):
        return bytes(a ^ b for a, b in zip(data, self.hash(1, tag)))

    def make(self, psm):
        nonce = os.urandom(3)
        plaintext = struct.pack(">3sH3sB", nonce, *self.summary(nonce), psm)
        tag = self.hash(0, plaintext)[:4]
        return tag + self.masked(tag, plaintext)

    def open(self, beacon):
        """The hint and the PSM, or None for another network's."""
        tag = beacon[:4]
        plaintext = self.masked(tag, beacon[4:])
        if self.hash(0, plaintext)[:4] != tag:
            return None
        nonce, count, fingerprint, psm = struct.unpack(">3sH3sB", plaintext)
        own_count, own_fingerprint = self.summary(nonce)
        lead = (count - own_count) % 65536
        return "same" if fingerprint == own_fingerprint else "different" if lead == 0 else "ahead" if lead < 32768 else "behind", psm


def sighting(advertisement):
    """The address and the beacon, if any. None if it is not meetsync's."""
    fields = {int(kind): bytes(value) for kind, value in advertisement.data.ad_structures}
    lists = fields.get(0x06, b"") + fields.get(0x07, b"")
    if bytes(SERVICE) not in [lists[at : at + 16] for at in range(0, len(lists), 16)]:
        return None
    data, name = fields.get(0x21, b""), fields.get(0x09) or fields.get(0x08, b"")
    if len(data) == 29 and data[:16] == bytes(SERVICE):
        return advertisement.address, data[16:]
    if re.fullmatch(rb"[\w-]{18}", name):
        return advertisement.address, base64.urlsafe_b64decode(name + b"==")
    return advertisement.address, None


class Stream:
    def __init__(self, connection, is_dialer):
        self.connection, self.is_dialer = connection, is_dialer
        self.received, self.closed = asyncio.Queue(), asyncio.Event()
        connection.on("disconnection", self.on_closed)

    def on_closed(self, *_):
        self.closed.set()
        self.received.put_nowait(b"")

    async def unless_closed(self, waiting):
        tasks = [asyncio.ensure_future(waiting), asyncio.ensure_future(self.closed.wait())]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()

    async def read(self):
        """Empty at the end."""
        return b"" if self.closed.is_set() and self.received.empty() else await self.received.get()

    async def close(self):
        await self.unless_closed(asyncio.sleep(LINGER_SECONDS))
        await self.close_channel()
        if self.is_dialer:
            await self.disconnect()

    async def close_channel(self):
        pass

    async def disconnect(self):
        if self.connection.device.lookup_connection(self.connection.handle) is self.connection:
            with suppress(BaseBumbleError):
                await self.connection.disconnect()


class L2capStream(Stream):
    kind = "L2CAP"

    def __init__(self, channel, is_dialer):
        super().__init__(channel.connection, is_dialer)
        self.channel = channel
        channel.sink = self.received.put_nowait
        channel.on("close", self.on_closed)

    async def write(self, data):
        for at in range(0, len(data), WINDOW):
            if self.closed.is_set():
                raise BrokenPipeError
            self.channel.write(data[at : at + WINDOW])
            await self.unless_closed(self.channel.drain())

    async def close_channel(self):
        if not self.closed.is_set():
            await self.unless_closed(self.channel.disconnect())


class GattStream(Stream):
    kind = "GATT"

    def __init__(self, connection, is_dialer, send):
        super().__init__(connection, is_dialer)
        self.send = send
        self.credit, self.peer_credit, self.owed = WINDOW, WINDOW, 0
        self.credited = asyncio.Event()

    def on_packet(self, packet):
        if packet[0] == END:
            return self.on_closed()
        self.credit += packet[0] * UNIT
        self.credited.set()
        self.peer_credit -= len(packet) - 1
        if self.peer_credit < 0:
            self.disconnecting = asyncio.create_task(self.disconnect())
        elif packet[1:]:
            self.received.put_nowait(packet[1:])

    async def send_packet(self, data=b""):
        units = self.owed // UNIT
        self.owed -= units * UNIT
        self.peer_credit += units * UNIT
        self.credit -= len(data)
        await self.send(bytes([units]) + data)

    async def read(self):
        data = await super().read()
        self.owed += len(data)
        if self.owed >= MOST_OWED and not self.closed.is_set():
            await self.send_packet()
        return data

    async def write(self, data):
        while data:
            if self.closed.is_set():
                raise BrokenPipeError
            if size := min(self.credit, min(self.connection.att_mtu - 3, 512) - 1):
                await self.send_packet(data[:size])
                data = data[size:]
            else:
                self.credited.clear()
                await self.unless_closed(self.credited.wait())

    async def close(self):
        if not self.closed.is_set():
            await self.send(bytes([END]))
        await super().close()


class Radio:
    """Both roles on one Bumble device. Streams from those who dial it come out of `callers`."""

    def __init__(self, device):
        self.device, self.callers, self.gatt_callers = device, asyncio.Queue(), {}
        self.psm = device.create_l2cap_server(LeCreditBasedChannelSpec(**CHANNEL), self.on_channel).psm
        can, may = Characteristic.Properties, Characteristic.Permissions
        self.to_dialer = Characteristic(TO_DIALER, can.NOTIFY, may(0), b"")
        psm = Characteristic(PSM, can.READ, may.READABLE, CharacteristicValue(read=lambda _: struct.pack("<H", self.psm)))
        to_listener = Characteristic(TO_LISTENER, can.WRITE_WITHOUT_RESPONSE, may.WRITEABLE, CharacteristicValue(write=self.on_write))
        device.add_service(Service(SERVICE, [psm, to_listener, self.to_dialer]))

    def on_channel(self, channel):
        self.callers.put_nowait(L2capStream(channel, is_dialer=False))

    def on_write(self, connection, packet):
        if connection not in self.gatt_callers:
            stream = GattStream(connection, False, lambda packet: self.device.notify_subscriber(connection, self.to_dialer, packet))
            self.gatt_callers[connection] = stream
            self.callers.put_nowait(stream)
        self.gatt_callers[connection].on_packet(packet)

    async def advertise(self, beacon, as_name=False):
        """From a new address."""
        response = []
        if beacon:
            response = [(0x09, base64.urlsafe_b64encode(beacon).rstrip(b"=")) if as_name else (0x21, bytes(SERVICE) + beacon)]
        await self.device.stop_advertising()
        self.device.random_address = Address.generate_private_address(os.urandom(16))
        await self.device.start_advertising(
            advertising_data=bytes(AdvertisingData([(0x01, b"\x06"), (0x07, bytes(SERVICE))])),
            scan_response_data=bytes(AdvertisingData(response)),
            advertising_interval_min=100,
            advertising_interval_max=100,
        )

    async def scan(self, on_sighting):
        self.device.on("advertisement", lambda advertisement: (seen := sighting(advertisement)) and on_sighting(*seen))
        await self.device.start_scanning(active=True)

    async def dial(self, address, psm=None):
        """With no `psm` it reads the characteristic. With 0, or a channel that is refused, it uses GATT."""
        connection = await self.device.connect(address, timeout=30)
        peer = Peer(connection)

        async def characteristics():
            [service] = await peer.discover_service(SERVICE)
            return {each.uuid: each for each in await service.discover_characteristics()}

        if psm is None:
            [psm] = struct.unpack("<H", await (await characteristics())[PSM].read_value())
        if psm:
            with suppress(BaseBumbleError):
                return L2capStream(await connection.create_l2cap_channel(LeCreditBasedChannelSpec(psm, **CHANNEL)), is_dialer=True)
        await peer.request_mtu(517)
        found = await characteristics()
        stream = GattStream(connection, True, found[TO_LISTENER].write_value)
        await found[TO_DIALER].subscribe(stream.on_packet)
        return stream
