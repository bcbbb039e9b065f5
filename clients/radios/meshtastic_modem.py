"""Carries meetsync's revocations through a Meshtastic node. It has been tested only against a mock of one."""

import argparse
import socket
from typing import Any

from kiss_modem import Hear, Modem, RadioError, RefusedError, parse_arguments
from meshtastic.mesh_interface import MeshInterface
from meshtastic.protobuf.channel_pb2 import Channel
from meshtastic.protobuf.config_pb2 import Config
from meshtastic.protobuf.portnums_pb2 import PRIVATE_APP
from meshtastic.serial_interface import SerialInterface
from meshtastic.tcp_interface import DEFAULT_TCP_PORT, TCPInterface
from pubsub import pub

# The client lets 233 through, but with this port number two of them do not fit a LoRa frame.
MAX_DATAGRAM_BYTES = 231
LONGEST_SILENCE_SECONDS = 30


class Meshtastic:
    def __init__(self, node: str, channel: int, hear: Hear) -> None:
        self.channel, self.hear = channel, hear
        self.refusal = ""
        host, _, port = node.partition(":")
        try:
            if node.startswith("/"):
                self.node = SerialInterface(node, noNodes=True)
            else:
                self.node = TCPInterface(host, portNumber=int(port or DEFAULT_TCP_PORT), noNodes=True)
        except MeshInterface.MeshInterfaceError as error:
            raise RadioError(f"no Meshtastic node answers at {node}: {error}") from error
        pub.subscribe(self.on_packet, "meshtastic.receive.data.PRIVATE_APP")
        pub.subscribe(self.on_routing, "meshtastic.receive.routing")

    def on_packet(self, packet: dict[str, Any], interface: MeshInterface) -> None:
        if interface is self.node:
            self.hear(packet["decoded"].get("payload", b""))

    def on_routing(self, packet: dict[str, Any], interface: MeshInterface) -> None:
        """The node answers in this way for a packet that it will not send."""
        reason = packet["decoded"].get("routing", {}).get("errorReason", "NONE")
        if interface is self.node and packet["from"] == self.node.localNode.nodeNum and reason != "NONE":
            self.refusal = reason

    def check(self) -> None:
        """A node takes packets in each of these states, and sends none or passes none on."""
        if not self.node.isConnected.is_set():
            raise RadioError("the node is gone; connect it again")
        lora, channel = self.node.localNode.localConfig.lora, self.node.localNode.getChannelByChannelIndex(self.channel)
        if not lora.region:
            raise RadioError("the node has no region; run `meshtastic --set lora.region REGION`")
        if not lora.tx_enabled:
            raise RadioError("the node may not transmit; run `meshtastic --set lora.tx_enabled true`")
        if not channel or channel.role == Channel.DISABLED:
            raise RadioError(f"the node has no channel {self.channel}; add it, or give another --channel")
        if self.node.localNode.localConfig.device.rebroadcast_mode == Config.DeviceConfig.CORE_PORTNUMS_ONLY:
            raise RadioError("the node drops private packets, as a router does; run `meshtastic --set device.rebroadcast_mode ALL`")
        if reason := self.refusal:
            self.refusal = ""
            raise RefusedError(f"the node has refused a packet as {reason}; if it is short of air time, lengthen kiss_every")
        if self.node.queueStatus and not self.node.queueStatus.free:
            raise RadioError("the node's queue is full; lengthen kiss_every")
        # A node on Wi-Fi that loses its power closes nothing. The client may have made a new socket since the last check.
        if (link := getattr(self.node, "socket", None)) and hasattr(socket, "TCP_USER_TIMEOUT"):
            link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, LONGEST_SILENCE_SECONDS)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, LONGEST_SILENCE_SECONDS * 1000)

    def send(self, datagram: bytes) -> None:
        # With a full queue, the client would wait for ever.
        self.check()
        try:
            self.node.sendData(datagram, portNum=PRIVATE_APP, channelIndex=self.channel)
        except MeshInterface.MeshInterfaceError as error:
            raise RadioError(str(error)) from error

    def close(self) -> None:
        self.node.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node", required=True, help="a serial device such as /dev/ttyACM0, or HOST[:PORT]")
    parser.add_argument("--channel", type=int, choices=range(8), default=0, help="the index of the channel to send on")
    arguments = parse_arguments(parser, MAX_DATAGRAM_BYTES)
    port = "" if arguments.node.startswith("/") else arguments.node.partition(":")[2]
    if port and not (port.isdecimal() and int(port) < 65536):
        parser.error("write --node as a whole path, or as HOST[:PORT]")
    Modem(arguments.address, MAX_DATAGRAM_BYTES).run(lambda hear: Meshtastic(arguments.node, arguments.channel, hear))


if __name__ == "__main__":
    main()
