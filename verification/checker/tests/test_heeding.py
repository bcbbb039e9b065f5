"""The recorder's operator revokes a flooder, also if only the device that waits warns of it."""
import unittest
from unittest import mock

from ..record.clients import Clients
from ..record.machine import Machine


def device(*warnings):
    status = {"standing": "trusted", "allowances": [{"key": key} for key in warnings]}
    return mock.Mock(api=lambda: mock.Mock(get=lambda _: status))


class Heeding(unittest.TestCase):
    def test_a_warning_that_the_coordinator_lacks(self):
        hub, reports = device(), [{"outcome": "partial"}, {"outcome": "complete"}]
        machine = mock.MagicMock(parts={"coordinator": hub}, kit={"keys": {}, "keeps": {}, "facts": [{"bytes": ""}]}, meet=mock.Mock(side_effect=reports))
        with mock.patch.object(Clients, "revoke_with") as revoke:
            Machine.meet_to_the_end(machine, device("T"), "coordinator")
        revoke.assert_called_once_with("T", [hub])
