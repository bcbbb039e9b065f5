"""Bulletins that Python signs give each key the same date in Python and in the program."""

import time

from checks import complete, give_both
from device import call
from world import Role

from minisync import facts
from minisync.bulletins import Bulletins, bulletin
from minisync.store import Store
from minisync.verdicts import Verdicts


def test_each_key_gets_the_same_date(world, device):
    root, now = world.roots[1], int(time.time())
    north, depot = world.enroll(root, "north", Role.ADMIN), world.enroll(root, "depot")
    admin = world.enroll(north, "admin", Role.ADMIN)
    ana, ben, elsewhere = world.enroll(admin, "ana"), world.enroll(north, "ben"), world.enroll(world.roots[2], "cem")
    signed = [(root, -900, []), (north, -600, []), (north, -300, [admin.key]), (north, 9000, [])]
    for by, offset, listed in [*signed, (admin, 0, []), (depot, 0, [])]:
        world.facts.append(facts.sign(by.signer, world.network, by.via, now + offset, bulletin(bytes(32), listed)))
    store = Store(world.charter)
    give_both(device, store, world.facts)
    for witness in world.roots[1:]:
        complete(device, call(device, witness.signer, store, vouches=True))

    ours = Bulletins(Verdicts(store), now)
    for actor, offset in [(north, -300), (ben, -300), (admin, -900), (ana, -900), (depot, -900), (elsewhere, None)]:
        theirs = device.get("trusted", key=actor.key.hex())
        assert theirs["answer"] == "trusted"
        assert theirs.get("unrevoked_as_of", {}).get("date") == ours.unrevoked_as_of(actor.key)
        assert ours.unrevoked_as_of(actor.key) == (offset and now + offset)
