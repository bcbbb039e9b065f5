"""Revocations with no connection."""

from meetsync import Heard, MeetsyncError
from support import NetworkTest


class Datagrams(NetworkTest):
    def test_a_relay_passes_a_revocation_on_in_124_bytes(self):
        tablet, relay, far = self.join().key(), self.join(), self.join()
        self.meet(relay, self.root)
        self.meet(far, self.root)
        radio = relay.broadcast(124)
        self.assertIsNone(radio.next_turn())

        self.root.revoke(self.root.plan_revocation(tablet))
        self.assertIsNone(self.root.datagram(tablet, 100))
        self.assertEqual(radio.hear(b"noise"), Heard.UNREADABLE())
        self.assertEqual(radio.hear(self.root.datagram(tablet, 124)), Heard.REVOKED(tablet))
        self.assertTrue(far.is_trusted(tablet))
        self.assertEqual(far.hear_datagram(radio.next_turn()), Heard.REVOKED(tablet))
        self.assertFalse(far.is_trusted(tablet))
        radio.stop()
        self.assertRaises(MeetsyncError, radio.next_turn)
