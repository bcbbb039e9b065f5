"""A depot with a tight disk has quiet revocations, and calls a tablet that trusts those keys."""

import socket
import threading
import time
import unittest

import test_quiet_revocations
from test_cut_links import relay
from test_junk_ahead import make_tight
from support import GIVE_UP_SECONDS
from test_passing_on import post, yeses


class TightDepot(test_quiet_revocations.Quiet):
    def call_a_tablet(self, is_tight=True, has_thief=True, count=100, is_delayed=False):
        tablet = self.root.sponsor("tablet").serve()
        lost = self.hand_over(lambda: self.add_to_team(count), has_thief)
        self.enroll(self.root, lost)
        tablet.meet(self.root)
        if is_tight:
            make_tight(self.depot)
        for _ in range(6):
            if is_delayed:
                self.call_with_a_delay(tablet)
            else:
                post(self.depot, "meetings", address=tablet.address)
        self.assertEqual(yeses(tablet, lost), 0, "a yes for a revoked key")

    def call_with_a_delay(self, tablet):
        with socket.create_server(("127.0.0.1", 0)) as door:
            link = threading.Thread(target=relay, args=(door, tablet.address, 1 << 24, lambda: time.sleep(0.02)), daemon=True)
            link.start()
            post(self.depot, "meetings", address=f"127.0.0.1:{door.getsockname()[1]}")
        link.join(GIVE_UP_SECONDS)

    def test_control_the_disk_has_room(self):
        self.call_a_tablet(is_tight=False)

    def test_control_a_few_keys(self):
        self.call_a_tablet(count=8)

    def test_control_the_disk_has_room_and_the_link_a_delay(self):
        self.call_a_tablet(is_tight=False, is_delayed=True)

    def test_control_a_few_keys_and_a_delay(self):
        self.call_a_tablet(count=8, is_delayed=True)

    def test_more_keys_than_come_before_the_disk_declines_one(self):
        # After a quick opening a whole ordinary meeting leaves in one flight, so on loopback the load would decide.
        self.call_a_tablet(is_delayed=True)


if __name__ == "__main__":
    unittest.main()
