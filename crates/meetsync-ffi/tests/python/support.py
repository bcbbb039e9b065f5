"""Devices in temporary folders, and a link between them."""

import queue
import subprocess
import tempfile
import threading
import time
import unittest
from datetime import timedelta
from pathlib import Path

from meetsync import Device, EventListener, KeyStore, Owner, Role, Settings, Side, Signer, random_seed

PACKET_BYTES = 185
# Only so that a broken build fails instead of hanging.
GIVE_UP_SECONDS = 120
# One is signed some time after a meeting, and tests count facts.
NO_BULLETINS = Settings(bulletin_every=timedelta(0))


class NetworkTest(unittest.TestCase):
    """Each test has a new network, with `self.root` as its founder."""

    def setUp(self):
        home = tempfile.TemporaryDirectory()
        self.addCleanup(home.cleanup)
        self.home = Path(home.name)
        self.root = self.keep(Device.found(self.folder("root"), new_signer(), settings=NO_BULLETINS))

    def folder(self, name):
        return str(self.home / name)

    def keep(self, device):
        self.addCleanup(device.shut_down)
        return device

    def enroll(self, signer, role=Role.DEVICE, guardians=None):
        consent = signer.consent(self.root.network(), self.root.key(), guardians)
        return self.root.enroll(consent, role, "north", even_if_stale=True)

    def join(self, signer=None, role=Role.DEVICE, guardians=None, settings=None, start=Device.join):
        """With `start=Device.open`, the device is as after a wipe."""
        signer = signer or new_signer()
        self.enroll(signer, role, guardians)
        credentials = self.root.credentials(signer.key())
        return self.keep(start(self.folder(signer.key()), signer, credentials, settings or NO_BULLETINS))

    def meet(self, dialer, listener, packet_bytes=PACKET_BYTES, cut_after=float("inf")):
        """Returns both reports. The link goes once either side has sent `cut_after` packets."""
        sizes = []

        def carry(meeting, peer):
            sent = 0
            while sent < cut_after and (packet := meeting.next_packet()) is not None:
                sizes.append(len(packet))
                peer.receive(packet)
                sent += 1
            peer.link_closed()

        a, b = dialer.meet(Side.DIALER, packet_bytes), listener.meet(Side.LISTENER, packet_bytes)
        other = threading.Thread(target=carry, args=(b, a))
        other.start()
        carry(a, b)
        other.join()
        self.assertEqual(max(sizes), packet_bytes)
        return a.finish(), b.finish()

    def eventually(self, condition):
        deadline = time.monotonic() + GIVE_UP_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)


def new_signer():
    return Signer.from_seed(random_seed())


class Events(EventListener):
    def __init__(self, device, after=None):
        self.queue = queue.Queue()
        self.subscription = device.subscribe(self, after)

    def on_event(self, event):
        self.queue.put(event)

    def next(self, kind):
        while not isinstance(event := self.queue.get(timeout=GIVE_UP_SECONDS), kind):
            pass
        return event


class Person(Owner):
    """Gives one answer, and remembers what it was asked."""

    def __init__(self, answer):
        self.answer, self.asked = answer, []

    def agrees(self, sponsor, guardians):
        self.asked.append((sponsor, guardians.keys))
        return self.answer()


class OpenSslKey(KeyStore):
    """A key whose secret never enters this process."""

    def __init__(self, path):
        self.path, self.signatures = path, 0
        openssl("genpkey", "-algorithm", "ed25519", "-out", path)

    def public_key(self):
        return openssl("pkey", "-in", self.path, "-pubout", "-outform", "DER")[-32:]

    def sign(self, message):
        self.signatures += 1
        Path(f"{self.path}.message").write_bytes(message)
        return openssl("pkeyutl", "-sign", "-rawin", "-inkey", self.path, "-in", f"{self.path}.message")


def openssl(*arguments):
    return subprocess.run(["openssl", *arguments], check=True, capture_output=True).stdout
