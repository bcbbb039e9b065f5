"""Bumble's virtual controllers, with three gaps filled, and a link that can go. They model no timing but a rate."""

import asyncio

from bumble import hci
from bumble.controller import Controller
from bumble.device import Device
from bumble.host import Host
from bumble.link import LocalLink
from bumble.transport.common import AsyncPipeSink


class Air(LocalLink):
    """Once `bytes_left` have crossed, every connection drops, and nothing is heard until it is raised again."""

    def __init__(self, bytes_left=float("inf"), bytes_per_second=None):
        super().__init__()
        self.bytes_left, self.bytes_per_second, self.free_at = bytes_left, bytes_per_second, 0

    def new_device(self):
        controller, address = AirController("controller", link=self), hci.Address.generate_static_address()
        return Device("meetsync", address, host=Host(controller, AsyncPipeSink(controller)))

    def send_acl_data(self, sender, destination, transport, data):
        """Bumble's own takes the sender to have only one address."""
        connection, receiver = sender.le_connections.get(destination), self.find_le_controller(destination)
        if self.bytes_left <= 0 or not connection:
            return
        self._after(len(data), receiver.on_link_acl_data, connection.self_address, transport, data)
        self.bytes_left -= len(data)
        if self.bytes_left <= 0:
            self._after(1, self._drop_connections)

    def _after(self, sent_bytes, *call):
        """Makes the call once so many more bytes have crossed. Both directions share the air."""
        loop = asyncio.get_running_loop()
        if self.bytes_per_second is None:
            loop.call_soon(*call)
        else:
            self.free_at = max(self.free_at, loop.time()) + sent_bytes / self.bytes_per_second
            loop.call_at(self.free_at, *call)

    def send_advertising_pdu(self, sender, packet):
        if self.bytes_left > 0:
            super().send_advertising_pdu(sender, packet)

    def _drop_connections(self):
        for controller in self.controllers:
            for connection in list(controller.le_connections.values()):
                controller.on_le_disconnected(connection, hci.HCI_CONNECTION_TIMEOUT_ERROR)


class AirController(Controller):
    le_features = Controller.le_features | hci.LeFeatureMask.LE_EXTENDED_ADVERTISING

    def on_hci_le_create_connection_cancel_command(self, _):
        """Bumble's own goes on trying."""
        if not (attempt := self.pending_le_connection):
            return hci.HCI_StatusReturnParameters(hci.HCI_ErrorCode.COMMAND_DISALLOWED_ERROR)
        self.pending_le_connection, peer = None, attempt.peer_address
        ended = hci.HCI_LE_Connection_Complete_Event(
            hci.HCI_UNKNOWN_CONNECTION_IDENTIFIER_ERROR, 0, hci.Role.CENTRAL, peer.address_type, peer, 0, 0, 0, 0
        )
        asyncio.get_running_loop().call_soon(self.send_hci_packet, ended)
        return hci.HCI_StatusReturnParameters(hci.HCI_ErrorCode.SUCCESS)

    def send_hci_packet(self, packet):
        """Bumble's own repeats the advertisement in place of the scan response."""
        if isinstance(packet, hci.HCI_LE_Extended_Advertising_Report_Event):
            (report,) = packet.reports
            kinds = hci.HCI_LE_Extended_Advertising_Report_Event.EventType
            report.event_type |= kinds.SCANNABLE_ADVERTISING
            if report.event_type & kinds.SCAN_RESPONSE:
                sets = (one for controller in self.link.controllers for one in controller.advertising_sets.values())
                if not (advertiser := next((one for one in sets if one.address == report.address), None)):
                    return
                report.data = bytes(advertiser.scan_response_data)
            packet = hci.HCI_LE_Extended_Advertising_Report_Event([report])
        super().send_hci_packet(packet)
