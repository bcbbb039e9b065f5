"""An app signs its bulletins in the background, and gets and demands the date of a yes."""

import time
from datetime import timedelta

from meetsync import MeetsyncError, Role, Settings, Staleness
from support import NetworkTest

HOUR = timedelta(hours=1)


class Bulletins(NetworkTest):
    def test_a_depot_that_demands_a_bulletin_takes_it_from_a_request(self):
        coordinator = self.join(role=Role.ADMIN, settings=Settings())
        depot, key = self.join(settings=Settings(news_within=HOUR)), coordinator.key()
        self.root.sign_roster("north", [key], even_if_stale=True)
        self.meet(depot, self.root)
        self.meet(depot, self.root)
        self.assertIsNone(self.root.verdict(key).unrevoked_as_of)
        for ask in (
            lambda: depot.is_trusted(key),
            lambda: self.root.verdict(key, news_within=HOUR),
            lambda: self.root.check_access(key, "north", news_within=HOUR),
        ):
            with self.assertRaises(MeetsyncError.Stale) as refusal:
                ask()
            self.assertEqual(refusal.exception.why, Staleness.NO_RECENT_NEWS(seconds=None))

        self.meet(coordinator, self.root)
        self.eventually(lambda: coordinator.verdict(key).unrevoked_as_of)
        request = coordinator.sign_request(depot.key(), depot.challenge(), "north", b"", carry_bulletin=True)
        cleared = depot.verify_request(request, "north").unrevoked_as_of
        self.assertEqual(cleared.signer, key)
        self.assertLessEqual(cleared.date, time.time())
        self.assertEqual(depot.check_access(key, "north").unrevoked_as_of, cleared)
        self.assertEqual(self.meet(depot, coordinator)[0].peer_build, coordinator.status().build)
