"""Carries meetsync's revocations over a Reticulum's interfaces. It has been tested only on loopback."""

import argparse
from pathlib import Path

import RNS
from kiss_modem import Hear, Modem, RadioError, parse_arguments

MAX_DATAGRAM_BYTES: int = RNS.Packet.PLAIN_MDU
# These lead only to other programs on this machine.
LOCAL_INTERFACES = "LocalServerInterface", "LocalClientInterface"


class Reticulum:
    """A datagram is encrypted already, and meant for all. So it is a plain broadcast, which goes one hop."""

    def __init__(self, folder: Path) -> None:
        self.reticulum = RNS.Reticulum(configdir=str(folder))
        self.incoming, self.outgoing = (
            RNS.Destination(None, direction, RNS.Destination.PLAIN, "meetsync", "revocations")
            for direction in (RNS.Destination.IN, RNS.Destination.OUT)
        )

    def open(self, hear: Hear) -> "Reticulum":
        self.incoming.set_packet_callback(lambda datagram, _: hear(datagram))
        return self

    def check(self) -> None:
        if (stats := self.reticulum.get_interface_stats()) is None:
            raise RadioError("the shared instance is gone; start rnsd again")
        if not any(interface["status"] and interface["type"] not in LOCAL_INTERFACES for interface in stats["interfaces"]):
            raise RadioError("no interface of Reticulum is up; see `rnstatus`")

    def send(self, datagram: bytes) -> None:
        if RNS.Packet(self.outgoing, datagram, create_receipt=False).send() is False:
            raise RadioError("no interface of Reticulum took the packet; see `rnstatus`")

    def close(self) -> None:
        """A process has one Reticulum for good, which connects its interfaces again by itself."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reticulum", type=Path, required=True, help="Reticulum's own folder, such as ~/.reticulum")
    arguments = parse_arguments(parser, MAX_DATAGRAM_BYTES)
    # Reticulum would write one that reaches out on every network of this machine.
    if not (arguments.reticulum / "config").is_file():
        parser.error(f"{arguments.reticulum} has no file `config`; write one that names your interfaces")
    Modem(arguments.address, MAX_DATAGRAM_BYTES).run(Reticulum(arguments.reticulum).open)


if __name__ == "__main__":
    main()
