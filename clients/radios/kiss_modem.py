"""Poses as a KISS modem on loopback, so that a meetsync daemon can use a radio that speaks something else.

Only the datagram goes on the air, without the AX.25 header. The port is open only while the radio works, so the daemon's
status shows an outage, and the daemon sends the news of that time afterwards.
"""

import argparse
import collections
import contextlib
import ipaddress
import logging
import select
import socket
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, Protocol

END, ESCAPE, ESCAPED_END, ESCAPED_ESCAPE = b"\xc0", b"\xdb", b"\xdb\xdc", b"\xdb\xdd"
DATA = b"\x00"
# An unnumbered frame from NOCALL to MSYNC. The daemon's own are as long, whatever its callsign.
AX25_HEADER = bytes.fromhex("9aa6b29c8640e0 9c9e8682989861 03f0")
DEFAULT_KISS_MAX_BYTES = 255
MAX_UNREAD_BYTES = 4096
MAX_WAITING_FRAMES = 64
CHECK_SECONDS, RETRY_SECONDS, REST_SECONDS = 1, 2, 15

log = logging.getLogger("kiss_modem")
Hear = Callable[[bytes], None]


class RadioError(Exception):
    """The radio cannot send now. The message says what to do."""


class RefusedError(RadioError):
    """The radio has refused a packet, as it does for want of air time. It still hears."""


class Radio(Protocol):
    def check(self) -> None:
        """Raises RadioError unless the radio can send."""

    def send(self, datagram: bytes) -> None: ...

    def close(self) -> None: ...


def parse_arguments(parser: argparse.ArgumentParser, max_datagram_bytes: int) -> argparse.Namespace:
    """Adds `address`, from the daemon's own settings. A slip in those stops the adapter now, and not at the first theft."""
    parser.add_argument("--config", type=Path, required=True, help="the daemon's config.toml")
    arguments = parser.parse_args()
    try:
        settings = tomllib.loads(arguments.config.read_text())
    except (OSError, ValueError) as error:
        parser.error(f"cannot read {arguments.config}: {error}")
    host, _, port = str(settings.get("kiss_port", "")).strip().rpartition(":")
    try:
        is_usable = ipaddress.IPv4Address(host).is_loopback and 0 < int(port) < 65536
    except ValueError:
        is_usable = False
    if not is_usable:
        parser.error(f'set kiss_port to a loopback address, such as "127.0.0.1:8001", in {arguments.config}')
    most = max_datagram_bytes + len(AX25_HEADER)
    if settings.get("kiss_max_bytes", DEFAULT_KISS_MAX_BYTES) not in range(most + 1):
        parser.error(f"set kiss_max_bytes to at most {most} in {arguments.config}, and restart the daemon")
    arguments.address = host, int(port)
    return arguments


class Modem:
    def __init__(self, address: tuple[str, int], max_datagram_bytes: int) -> None:
        self.address, self.max_datagram_bytes = address, max_datagram_bytes
        self.daemon: socket.socket | None = None
        self.waiting = collections.deque[bytes](maxlen=MAX_WAITING_FRAMES)
        self.complaint = ""

    def run(self, open_radio: Callable[[Hear], Radio]) -> NoReturn:
        logging.basicConfig(format="%(message)s")
        log.setLevel(logging.INFO)
        while True:
            try:
                with contextlib.closing(open_radio(self.hear)) as radio:
                    self.serve(radio)
            except (OSError, RadioError) as error:
                self.complain(error)
            time.sleep(RETRY_SECONDS)

    def serve(self, radio: Radio) -> NoReturn:
        while True:
            try:
                radio.check()
                with socket.create_server(self.address) as listener:
                    log.info("The radio is ready, on %s:%d.", *self.address)
                    self.complaint = ""
                    self.relay(listener, radio)
            except RefusedError as error:
                self.complain(error)
                time.sleep(REST_SECONDS)

    def complain(self, error: Exception) -> None:
        if self.complaint != str(error):
            self.complaint = str(error)
            log.warning("The radio cannot be used, and will be tried again: %s", error)

    def hear(self, datagram: bytes) -> None:
        """Any thread may call it. The latest wait for a daemon to connect. What that does not take at once is lost, as it might be on the air."""
        frame = (DATA + AX25_HEADER + datagram).replace(ESCAPE, ESCAPED_ESCAPE).replace(END, ESCAPED_END)
        if daemon := self.daemon:
            with contextlib.suppress(OSError):
                daemon.send(END + frame + END, socket.MSG_DONTWAIT)
        else:
            self.waiting.append(datagram)

    def relay(self, listener: socket.socket, radio: Radio) -> NoReturn:
        unread = b""
        try:
            while True:
                while self.daemon and self.waiting:
                    self.hear(self.waiting.popleft())
                readable, _, _ = select.select([self.daemon or listener], [], [], CHECK_SECONDS)
                radio.check()
                if readable and not self.daemon:
                    self.daemon, unread = listener.accept()[0], b""
                elif readable:
                    *frames, unread = (unread[-MAX_UNREAD_BYTES:] + self.receive()).split(END)
                    for frame in frames:
                        self.send(radio, frame.replace(ESCAPED_END, END).replace(ESCAPED_ESCAPE, ESCAPE))
        finally:
            self.hang_up()

    def receive(self) -> bytes:
        with contextlib.suppress(ConnectionError):
            if self.daemon and (received := self.daemon.recv(MAX_UNREAD_BYTES)):
                return received
        self.hang_up()
        return b""

    def send(self, radio: Radio, frame: bytes) -> None:
        datagram = frame[len(DATA + AX25_HEADER) :]
        if len(datagram) > self.max_datagram_bytes:
            log.warning("A datagram of %d bytes is too long. Restart the daemon, so that it reads kiss_max_bytes.", len(datagram))
        elif datagram and frame.startswith(DATA):
            radio.send(datagram)

    def hang_up(self) -> None:
        daemon, self.daemon = self.daemon, None
        if daemon:
            daemon.close()
