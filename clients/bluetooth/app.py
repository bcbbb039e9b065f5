"""All that an app does to meet by radio: it joins the bindings' schedule and meetings to a Radio."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

from meetsync import Side, TransportTask
from radio import Radio

PACKET_BYTES = 2048


class App:
    """`on_meeting(report, stream)` is called after each meeting."""

    def __init__(self, device, bumble_device, on_meeting, has_l2cap=True):
        self.device, self.on_meeting, self.schedule = device, on_meeting, device.schedule()
        self.under_way = set()
        self.radio = Radio(bumble_device, self.heard, lambda stream: self._meet(stream, Side.LISTENER), has_l2cap)

    async def run(self):
        """Until the schedule is stopped, or the device shut down."""
        await self.radio.start()
        self.schedule.advertise(self.radio.psm)
        while task := await in_thread(self.schedule.next_task):
            if isinstance(task, TransportTask.ADVERTISE):
                await self.radio.advertise(task.beacon)
            else:
                self.radio.spawn(self._dial(task.address, task.psm))
        await self.radio.stop()

    def heard(self, address, beacon):
        return self.schedule.heard(address, beacon)

    async def _dial(self, address, psm):
        report = None
        try:
            with contextlib.suppress(ConnectionError):
                async with self.radio.dial(address, psm) as stream:
                    report = await self._meet(stream, Side.DIALER, address)
        finally:
            self.schedule.ended(address, report)

    async def _meet(self, stream, side, address=None):
        async def listen():
            while data := await stream.receive():
                meeting.receive(data)
            meeting.link_closed()

        meeting = await in_thread(lambda: self.device.meet(side, PACKET_BYTES))
        if side == Side.DIALER:
            self.schedule.began(address, meeting)
        listening = asyncio.create_task(listen())
        self.under_way.add(meeting)
        try:
            peer = None
            while packet := await in_thread(meeting.next_packet):
                if not peer and (peer := meeting.progress().peer) and side == Side.DIALER:
                    # A second meeting with one peer would send the same facts again.
                    others = [other for other in self.under_way - {meeting} if other.progress().peer == peer]
                    if not all(self.schedule.replaces(address, other.progress()) for other in others):
                        break
                    for other in others:
                        await in_thread(other.finish)
                await stream.send(packet)
        except ConnectionError:
            # What arrived before the link went is worth keeping.
            await listening
        finally:
            listening.cancel()
            self.under_way.remove(meeting)
            report = await in_thread(meeting.finish)
        if report.peer:
            self.on_meeting(report, stream)
        return report


async def in_thread(call):
    """On a thread of its own: these calls wait for one another, so a pool could fill up and stop."""
    thread = ThreadPoolExecutor(1)
    result = thread.submit(call)
    thread.shutdown(wait=False)
    return await asyncio.wrap_future(result)
