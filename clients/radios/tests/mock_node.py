"""As much of a Meshtastic node as its real client needs, on loopback or a pseudo-terminal."""

import contextlib
import os
import pty
import socket
import struct
import threading
import tty

from meshtastic.protobuf.channel_pb2 import Channel
from meshtastic.protobuf.config_pb2 import Config
from meshtastic.protobuf.mesh_pb2 import Data, FromRadio, MeshPacket, MyNodeInfo, NodeInfo, QueueStatus, Routing, ToRadio, User
from meshtastic.protobuf.portnums_pb2 import ROUTING_APP

START = b"\x94\xc3"
LORA_FRAME_BYTES, LORA_HEADER_BYTES = 255, 16


class Node:
    def __init__(self, mesh, region=Config.LoRaConfig.EU_868, rebroadcast_mode=Config.DeviceConfig.ALL):
        self.mesh, self.region, self.number = mesh, region, len(mesh) + 1
        self.sent, self.write, self.link, self.port = [], None, None, 0
        self.rebroadcast_mode, self.has_air_time = rebroadcast_mode, True
        mesh.append(self)

    def switch_on(self):
        self.listener = socket.create_server(("127.0.0.1", self.port))
        self.port = self.listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        threading.Thread(target=self.take_clients, args=[self.listener], daemon=True).start()
        return self

    def switch_off(self):
        for each in filter(None, [self.listener, self.link]):
            with contextlib.suppress(OSError), each:
                each.shutdown(socket.SHUT_RDWR)

    def plug_in(self):
        line, device = pty.openpty()
        tty.setraw(device)
        self.address, self.write = os.ttyname(device), lambda frame: os.write(line, frame)
        threading.Thread(target=self.serve, args=[lambda: os.read(line, 4096)], daemon=True).start()
        return self

    def take_clients(self, listener):
        with contextlib.suppress(OSError):
            while True:
                self.link = listener.accept()[0]
                with self.link, contextlib.suppress(OSError):
                    self.write = self.link.sendall
                    self.serve(lambda: self.link.recv(4096))

    def serve(self, read):
        unread = b""
        while more := read():
            unread += more
            while 0 <= (start := unread.find(START)) <= len(unread) - 4:
                end = start + 4 + struct.unpack_from(">H", unread, start + 2)[0]
                if len(unread) < end:
                    break
                self.take(ToRadio.FromString(unread[start + 4 : end]))
                unread = unread[end:]

    def tell(self, **message):
        body = FromRadio(**message).SerializeToString()
        if self.write:
            with contextlib.suppress(OSError):
                self.write(START + struct.pack(">H", len(body)) + body)

    def take(self, message):
        if message.HasField("want_config_id"):
            self.tell(my_info=MyNodeInfo(my_node_num=self.number))
            self.tell(node_info=NodeInfo(num=self.number, user=User(id=f"!{self.number:08x}")))
            for index, role in enumerate([Channel.PRIMARY, Channel.SECONDARY] + 6 * [Channel.DISABLED]):
                self.tell(channel=Channel(index=index, role=role))
            self.tell(config=Config(lora=Config.LoRaConfig(region=self.region, tx_enabled=True, hop_limit=3)))
            self.tell(config=Config(device=Config.DeviceConfig(rebroadcast_mode=self.rebroadcast_mode)))
            self.tell(config_complete_id=message.want_config_id)
        elif message.HasField("packet"):
            self.tell(queueStatus=QueueStatus(free=16, maxlen=16, mesh_packet_id=message.packet.id))
            self.transmit(message.packet)

    def transmit(self, packet):
        if not self.has_air_time:
            refusal = Data(portnum=ROUTING_APP, request_id=packet.id, payload=Routing(error_reason=Routing.DUTY_CYCLE_LIMIT).SerializeToString())
            self.tell(packet=MeshPacket(**{"from": self.number}, to=self.number, decoded=refusal))
            return
        self.sent.append(packet)
        on_air = MeshPacket(**{"from": self.number}, to=packet.to, id=packet.id, channel=packet.channel, decoded=packet.decoded)
        # The firmware adds this field to what it sends.
        on_air.decoded.bitfield = 0
        if LORA_HEADER_BYTES + on_air.decoded.ByteSize() <= LORA_FRAME_BYTES:
            for other in self.mesh:
                if other is not self:
                    other.tell(packet=on_air)
