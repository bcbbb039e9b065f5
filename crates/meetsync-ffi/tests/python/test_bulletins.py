"""An app signs its bulletins in the background, and gets and demands the date of a yes."""

import time
from datetime import timedelta

from meetsync import Device, MeetsyncError, Role, Settings, Signer, Staleness
from support import NO_BULLETINS, NetworkTest, OpenSslKey

HOUR = timedelta(hours=1)


class CostlyKey(OpenSslKey):
    """After each signature, the thread that signs bulletins rests for four seconds."""

    def sign(self, message):
        end = time.thread_time() + 0.2
        while time.thread_time() < end:
            pass
        return super().sign(message)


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

    def test_one_that_is_due_is_signed_before_a_shutdown(self):
        signer = Signer.from_key_store(CostlyKey(self.home / "key"))
        coordinator = self.join(signer, role=Role.ADMIN, settings=Settings(bulletin_every=timedelta(seconds=1)))

        def signed(device):
            return sum(fact.author == signer.key() for fact in device.arrivals(0, 1000).facts)

        self.meet(coordinator, self.root)
        self.eventually(lambda: signed(coordinator) == 1)
        time.sleep(2.1)
        self.meet(coordinator, self.root)
        coordinator.shut_down()
        credentials = self.root.credentials(signer.key())
        again = self.keep(Device.open(self.folder(signer.key()), signer, credentials, NO_BULLETINS))
        self.assertEqual(signed(again), 2)
