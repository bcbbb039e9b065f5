"""docs/bluetooth.md over Bumble: advertisements and byte streams. It knows nothing of what they carry."""

import asyncio
import base64
import contextlib
import re
from collections.abc import AsyncIterator

from bumble import hci
from bumble.core import UUID, AdvertisingData, BaseBumbleError
from bumble.device import AdvertisingEventProperties, AdvertisingParameters, Connection, Peer
from bumble.gatt import Characteristic, CharacteristicValue, Service
from bumble.l2cap import LeCreditBasedChannelSpec
from bumble.utils import EventWatcher

SERVICE, PSM, TO_LISTENER, TO_DIALER = (UUID(f"1e19335{n}-0fab-421b-9012-aecdd70b9241") for n in range(4))
WINDOW_BYTES, UNIT_BYTES, DUE_AT_BYTES = 8192, 64, 2048
MAX_PACKET_BYTES = 512
END = b"\xff"
LINGER_SECONDS = 1
CONNECT_SECONDS = 10
# A controller connects to one peer at a time, so this is longer.
TURN_SECONDS = 15
SEND_SECONDS = 30
FLAGS = bytes([AdvertisingData.LE_GENERAL_DISCOVERABLE_MODE_FLAG | AdvertisingData.BR_EDR_NOT_SUPPORTED_FLAG])


class Radio:
    """`on_heard(address, beacon)` is called for each advertisement, and `on_call(stream)` awaited for each caller."""

    def __init__(self, device, on_heard, on_call, has_l2cap=True):
        self.device, self.on_heard, self.on_call, self.has_l2cap = device, on_heard, on_call, has_l2cap
        self.psm, self.advertising, self.gatt_callers, self.tasks = None, None, {}, set()
        self.advertiser_turn, self.dialer_turn = asyncio.Lock(), asyncio.Lock()

    async def start(self):
        if self.has_l2cap:
            self.psm = self.device.create_l2cap_server(LeCreditBasedChannelSpec(), self._on_channel).psm
        properties, readable, writable = Characteristic.Properties, Characteristic.READABLE, Characteristic.WRITEABLE
        self.to_dialer = Characteristic(TO_DIALER, properties.NOTIFY, readable, b"")
        psm = Characteristic(PSM, properties.READ, readable, (self.psm or 0).to_bytes(2, "little"))
        written = CharacteristicValue(write=self._on_write)
        to_listener = Characteristic(TO_LISTENER, properties.WRITE_WITHOUT_RESPONSE, writable, written)
        self.device.add_service(Service(SERVICE, [psm, to_listener, self.to_dialer]))
        self.device.on("advertisement", self._on_advertisement)
        self.device.on("connection", lambda _: self.spawn(self._advertise_on()))
        await self.device.power_on()
        await self.device.start_scanning()

    async def advertise(self, beacon):
        """From a new address."""
        listed = [
            (AdvertisingData.FLAGS, FLAGS),
            (AdvertisingData.COMPLETE_LIST_OF_128_BIT_SERVICE_CLASS_UUIDS, bytes(SERVICE)),
        ]
        response = [(AdvertisingData.SERVICE_DATA_128_BIT_UUID, bytes(SERVICE) + beacon)] if beacon else []
        await self.go_quiet()
        async with self.advertiser_turn:
            self.advertising = await self.device.create_advertising_set(
                AdvertisingParameters(
                    AdvertisingEventProperties(is_connectable=True, is_scannable=True, is_legacy=True),
                    primary_advertising_interval_min=100,
                    primary_advertising_interval_max=100,
                ),
                random_address=hci.Address.generate_private_address(self.device.irk),
                advertising_data=bytes(AdvertisingData(listed)),
                scan_response_data=bytes(AdvertisingData(response)),
            )

    async def go_quiet(self):
        async with self.advertiser_turn:
            if self.advertising:
                await self.advertising.stop()
                await self.advertising.remove()
            self.advertising = None

    @contextlib.asynccontextmanager
    async def dial(self, address, psm):
        """Gives a stream, and ends the connection afterwards. It raises ConnectionError if there is none."""
        async with self._turn_to_dial():
            connection = None
            try:
                try:
                    connection = await self._connect(address)
                    opening = connection.cancel_on_disconnection(self._open(connection, psm))
                    stream = await asyncio.wait_for(opening, CONNECT_SECONDS)
                except (BaseBumbleError, asyncio.CancelledError, IndexError, TimeoutError) as error:
                    # Bumble cancels what was waiting on a connection that goes.
                    if asyncio.current_task().cancelling():
                        raise
                    raise ConnectionError(f"cannot reach {address}: {error!r}") from error
                yield stream
                await stream.end()
            finally:
                if connection and self.device.connections.get(connection.handle) is connection:
                    with contextlib.suppress(BaseBumbleError):
                        await connection.disconnect()

    async def stop(self):
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    @contextlib.asynccontextmanager
    async def _turn_to_dial(self) -> AsyncIterator[None]:
        """Calls go one after another, since two addresses may be one neighbour's. But a long one gives up its turn."""
        await self.dialer_turn.acquire()
        holding = asyncio.create_task(asyncio.sleep(TURN_SECONDS))
        holding.add_done_callback(lambda _: self.dialer_turn.release())
        try:
            yield
        finally:
            holding.cancel()

    async def _connect(self, address: str) -> Connection:
        """Bumble's `connect` also returns when somebody calls, and the controller then goes on trying for ever."""
        loop = asyncio.get_running_loop()
        attempt: asyncio.Future[Connection | None] = loop.create_future()
        give_up_at = loop.time() + CONNECT_SECONDS

        def end(connection: Connection | None) -> None:
            if not attempt.done() and (connection is None or connection.role == hci.Role.CENTRAL):
                attempt.set_result(connection)

        with contextlib.closing(EventWatcher()) as watcher:
            watcher.on(self.device, "connection", end)
            watcher.on(self.device, "connection_failure", lambda _: end(None))
            await self.device.connect(hci.Address(address), timeout=CONNECT_SECONDS)
            # Bumble has cleared this, and needs it if the attempt still succeeds.
            self.device.connect_own_address_type = hci.OwnAddressType.RANDOM
            await asyncio.wait([attempt], timeout=give_up_at - loop.time())
            if not attempt.done():
                # The controller refuses if it has just connected.
                with contextlib.suppress(hci.HCI_Error):
                    await self.device.send_sync_command(hci.HCI_LE_Create_Connection_Cancel_Command())
            if connection := await asyncio.wait_for(attempt, TURN_SECONDS - CONNECT_SECONDS):
                return connection
        raise TimeoutError

    async def _advertise_on(self):
        """A call ends the advertisement."""
        async with self.advertiser_turn:
            if self.advertising and not self.advertising.enabled:
                await self.advertising.start()

    async def _open(self, connection, psm):
        if stream := await self._try_l2cap(connection, psm):
            return stream
        peer = Peer(connection)
        await peer.request_mtu(517)
        service = (await peer.discover_service(SERVICE))[0]
        await service.discover_characteristics()
        psm_value, to_listener, to_dialer = (
            service.get_characteristics_by_uuid(uuid)[0] for uuid in (PSM, TO_LISTENER, TO_DIALER)
        )
        if not psm and (
            stream := await self._try_l2cap(connection, int.from_bytes(await psm_value.read_value(), "little"))
        ):
            return stream
        stream = GattStream(connection, to_listener.write_value, self.spawn)
        await to_dialer.subscribe(stream.on_packet)
        return stream

    async def _try_l2cap(self, connection, psm):
        if not (psm and self.has_l2cap):
            return None
        opening = asyncio.create_task(connection.create_l2cap_channel(LeCreditBasedChannelSpec(psm)))
        # The listener speaks at once, and Bumble drops what comes before it has handed the channel over.
        await asyncio.sleep(0)
        channels = self.device.l2cap_channel_manager.channels[connection.handle].values()
        streams = [L2capStream(channel) for channel in channels if channel.sink is None]
        with contextlib.suppress(BaseBumbleError):
            channel = await opening
            return next(stream for stream in streams if stream.channel is channel)

    def _on_advertisement(self, advertisement):
        data = advertisement.data
        if SERVICE not in (data.get(AdvertisingData.COMPLETE_LIST_OF_128_BIT_SERVICE_CLASS_UUIDS) or []):
            return
        beacon = next(
            (value for uuid, value in data.get_all(AdvertisingData.SERVICE_DATA_128_BIT_UUID) if uuid == SERVICE), None
        )
        if re.fullmatch(rb"[\w-]{18}", name := data.get(AdvertisingData.COMPLETE_LOCAL_NAME, raw=True) or b""):
            beacon = base64.urlsafe_b64decode(name + b"==")
        self.on_heard(str(advertisement.address), beacon)

    def _on_channel(self, channel):
        self.spawn(self._answer(L2capStream(channel)))

    async def _answer(self, stream):
        await self.on_call(stream)
        await stream.end()

    def _on_write(self, connection, packet):
        if connection not in self.gatt_callers:
            notify = lambda packet: self.device.notify_subscriber(connection, self.to_dialer, packet)
            self.gatt_callers[connection] = GattStream(connection, notify, self.spawn)
            connection.on("disconnection", lambda _: self.gatt_callers.pop(connection))
            self.spawn(self._answer(self.gatt_callers[connection]))
        self.gatt_callers[connection].on_packet(packet)


class Stream:
    """`send` waits until the link has room, and raises ConnectionError once it has gone."""

    def __init__(self, connection):
        self.connection, self.received, self.closed = connection, asyncio.Queue(), asyncio.Event()
        self.bytes_arrived = 0
        connection.on("disconnection", lambda _: self.on_close())

    async def receive(self):
        """The next bytes, or none at the end."""
        return await self.received.get()

    async def end(self):
        """Call it when the meeting is over."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.closed.wait(), LINGER_SECONDS)

    def on_data(self, data):
        if not self.closed.is_set():
            self.bytes_arrived += len(data)
            self.received.put_nowait(data)

    def on_close(self):
        self.closed.set()
        self.received.put_nowait(b"")

    async def unless_closed(self, event):
        waits = [asyncio.create_task(one.wait()) for one in (event, self.closed)]
        done, _ = await asyncio.wait(waits, timeout=SEND_SECONDS, return_when=asyncio.FIRST_COMPLETED)
        if not done:
            self.on_close()
        for wait in waits:
            wait.cancel()
        if self.closed.is_set():
            raise ConnectionError("the link has gone")


class L2capStream(Stream):
    kind = "L2CAP"

    def __init__(self, channel):
        super().__init__(channel.connection)
        self.channel, channel.sink = channel, self.on_data
        channel.on("close", self.on_close)

    async def send(self, data):
        if not self.closed.is_set():
            self.channel.write(data)
        await self.unless_closed(self.channel.drained)

    async def end(self):
        await super().end()
        if not self.closed.is_set():
            with contextlib.suppress(BaseBumbleError):
                await self.channel.disconnect()


class GattStream(Stream):
    kind = "GATT"

    def __init__(self, connection, write, spawn):
        super().__init__(connection)
        self.write, self.spawn, self.has_credit = write, spawn, asyncio.Event()
        self.credit, self.peers_credit, self.owed = WINDOW_BYTES, WINDOW_BYTES, 0

    async def send(self, data):
        while data:
            if self.credit:
                self.has_credit.set()
            await self.unless_closed(self.has_credit)
            length = min(self.credit, min(self.connection.att_mtu - 3, MAX_PACKET_BYTES) - 1)
            piece, data = data[:length], data[length:]
            self.credit -= len(piece)
            self.has_credit.clear()
            await self._send_packet(piece)

    async def receive(self):
        data = await super().receive()
        self.owed += len(data)
        if self.owed >= DUE_AT_BYTES and not self.closed.is_set():
            await self._send_packet(b"")
        return data

    async def end(self):
        if not self.closed.is_set():
            await self.write(END)
        await super().end()

    def on_packet(self, packet):
        if packet.startswith(END):
            return self.on_close()
        granted, data = packet[0] * UNIT_BYTES if packet else 0, packet[1:]
        self.peers_credit -= len(data)
        if self.peers_credit < 0:
            self.on_close()
            self.spawn(self.connection.disconnect())
        elif data:
            self.on_data(data)
        if granted:
            self.credit += granted
            self.has_credit.set()

    async def _send_packet(self, data):
        units, self.owed = divmod(self.owed, UNIT_BYTES)
        self.peers_credit += units * UNIT_BYTES
        await self.write(bytes([units]) + data)
