"""A radio that is called while it dials."""

import asyncio
import unittest
from unittest import mock

from air import Air
from radio import Radio
from test_apps import eventually

GONE = "4A:11:22:33:44:55"


class Greeter(Radio):
    def __init__(self, air, name):
        super().__init__(air.new_device(), lambda *_: None, lambda stream: stream.send(name))

    def address(self):
        return str(self.advertising.random_address)

    async def greeting_of(self, address):
        async with self.dial(address, self.psm) as stream:
            return await stream.receive()


class CalledWhileDialing(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        air = Air()
        radios = [Greeter(air, name) for name in (b"dialer", b"caller", b"neighbour")]
        for radio in radios:
            await radio.start()
            await radio.advertise(None)
            self.addAsyncCleanup(radio.stop)
        self.dialer, self.caller, self.neighbour = radios

    async def call_during_a_dial(self, address):
        dialing = asyncio.create_task(self.dialer.greeting_of(address))
        await eventually(lambda: self.dialer.device.is_le_connecting)
        await self.caller.device.connect(self.dialer.advertising.random_address)
        return dialing

    async def test_it_gives_up_on_an_address_that_has_gone_and_dials_again(self):
        with mock.patch("radio.CONNECT_SECONDS", 2), self.assertRaises(ConnectionError):
            await (await self.call_during_a_dial(GONE))
        self.assertEqual(await self.dialer.greeting_of(self.neighbour.address()), b"neighbour")

    async def test_it_still_reaches_the_one_that_it_dials(self):
        await self.neighbour.advertising.stop()
        dialing = await self.call_during_a_dial(self.neighbour.address())
        await self.neighbour.advertising.start()
        self.assertEqual(await dialing, b"neighbour")
