"""Each scene stages one history that random faults would seldom reach. The judge knows none of them."""
import contextlib
import math
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from ..strict_check import Down
from .network import Asker, Regions

OWN_TEAM, TEAM = "north/team-0", "south/team-0"
# A device that is over 8,192 facts behind invites a stream.
BACKLOG_ROSTERS, SUBKEYS, ROUNDS = 10_000, 120, 12
IMPORTED_ROSTERS = 300


class TwoRegions:
    """Two phones of the north, which have answered about a team of the south."""

    def __init__(self, net: Regions, quiet_teams: int = 0) -> None:
        self.net, self.root = net, net.root
        self.south, self.standby = (net.join(name, net.root, "south", "admin") for name in ("south", "standby"))
        self.stays, self.leaves = (net.new_key(net.root, "south") for _ in range(2))
        self.phone, self.other = (net.join(name, net.root, "north", keep=("north",)) for name in ("phone", "other"))
        net.add_quiet_teams(self.south, "south", quiet_teams)
        self.south.roster([self.stays, self.leaves], TEAM)
        self.root.roster([self.stays], OWN_TEAM)
        net.all_meet_root()
        self.ask(self.phone, is_due=True)

    def remove(self, **more: int) -> None:
        self.south.roster([self.stays], TEAM, **more)
        self.south.meet(self.root)

    def ask(self, device: Asker, **context: bool) -> None:
        device.ask_about([TEAM], (self.stays, self.leaves), **context)

    def meet_and_ask(self, device: Asker, peer: Asker, **context: bool) -> None:
        for _ in range(2):
            device.meet(peer)
            self.ask(device)
        self.ask(device, **context)


def relayed_removal(net: Regions) -> None:
    cast = TwoRegions(net, 300)
    cast.remove()
    cast.meet_and_ask(cast.phone, cast.root, is_due=True)
    cast.other.suffer("kill")
    cast.meet_and_ask(cast.other, cast.phone, is_due=True)


def conflict_then_revoked_signer(net: Regions) -> None:
    """The phones refuse while version 2 is in force below the conflict."""
    cast = TwoRegions(net)
    cast.remove()
    cast.south.roster([], TEAM)
    cast.standby.roster([cast.leaves], TEAM, version=3)
    for admin in cast.south, cast.standby:
        admin.meet(cast.root)
    cast.meet_and_ask(cast.phone, cast.root)
    cast.meet_and_ask(cast.other, cast.phone)
    cast.phone.note("fault", kind="compact")
    cast.phone.post("compaction")
    cast.root.revoke(cast.standby.key)
    cast.meet_and_ask(cast.phone, cast.root, is_due=True)
    cast.meet_and_ask(cast.other, cast.phone, is_due=True)


def conflict_on_a_depot(net: Regions) -> None:
    """A whole device gets version 2 below the conflict from a whole peer."""
    cast = TwoRegions(net)
    depot = net.join("depot", net.root, "north")
    cast.remove()
    cast.south.roster([], TEAM)
    cast.standby.roster([cast.leaves], TEAM, version=3)
    for admin in cast.south, cast.standby:
        admin.meet(cast.root)
    cast.meet_and_ask(depot, cast.root, is_due=True)


def lost_removal(loss: str) -> Callable[[Regions], None]:
    def scene(net: Regions) -> None:
        """The phone loses the removal, and catches up from one that never had it. It is then a third's only witness."""
        cast = TwoRegions(net, 300)
        third = net.join("third", net.root, "north", keep=("north",))
        cast.phone.suffer("backup")
        cast.remove()
        cast.meet_and_ask(cast.phone, cast.root, is_due=True)
        cast.phone.suffer(loss)
        cast.meet_and_ask(cast.phone, cast.other)
        cast.meet_and_ask(cast.phone, third)
        third.suffer("kill")
        cast.meet_and_ask(third, cast.phone)
        cast.meet_and_ask(cast.phone, cast.root, is_due=True)
    return scene


def full_phone(net: Regions) -> None:
    cast = TwoRegions(net)
    cast.remove()
    cast.phone.fill()
    cast.meet_and_ask(cast.phone, cast.root)
    cast.other.suffer("kill")
    cast.meet_and_ask(cast.other, cast.phone)
    cast.phone.suffer("kill")
    cast.phone.free()
    cast.meet_and_ask(cast.phone, cast.other)
    cast.meet_and_ask(cast.phone, cast.root, is_due=True)


def removal_on_an_old_depot(net: Regions) -> None:
    cast = TwoRegions(net)
    depot = net.join("depot", net.root, "north", is_old=True)
    cast.remove()
    depot.meet(cast.root)
    cast.meet_and_ask(cast.phone, depot)


def wiped_beside_old_depots(net: Regions) -> None:
    """They bring no heads. The phone's own team must not wait for those."""
    cast = TwoRegions(net, 2500)
    depots = [net.join(f"depot-{number}", net.root, "north", is_old=True) for number in range(2)]
    cast.phone.suffer("wipe")
    for depot in depots * 2:
        cast.phone.meet(depot)
    cast.phone.ask_about([OWN_TEAM], (cast.stays,), is_due=True)


def sign_backlog(signer: Asker, members: list[str], count: int) -> list[str]:
    """The signer must be an admin of the south."""
    return [signer.roster(random.sample(members, 3), f"south/team-{number % 500}")["bytes"] for number in range(count)]


def in_background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    def run() -> None:
        with contextlib.suppress(Down):
            work(*arguments)
    (thread := threading.Thread(target=run)).start()
    return thread


def cut_streams(net: Regions) -> None:
    """A depot revokes its subkeys while it streams them. Either side is killed, or the link is cut."""
    members = [net.new_key(net.root, "south") for _ in range(8)]
    depot = net.join("depot", net.root, "south", "admin")
    takers = [net.join(f"taker-{number}", net.root, "north") for number in range(ROUNDS)]
    for taker in takers:
        taker.stop()
    subkeys = [net.new_key(depot, "south", "subkey") for _ in range(SUBKEYS)]
    sign_backlog(depot, [*members, depot.key], BACKLOG_ROSTERS)
    live = random.sample(subkeys, len(subkeys))

    def revoke_some() -> None:
        for _ in range(SUBKEYS // ROUNDS - 2):
            depot.revoke(live.pop())
            time.sleep(random.uniform(0, 0.3))

    for number, taker in enumerate(takers):
        taker.revive()
        if number % 2:
            taker.meet(net.root)
        victim = (None, taker, depot)[number % 3]
        cut_after, held = math.inf if victim else random.randint(100_000, 900_000), taker.ask("status")["facts"]
        threads = [in_background(taker.meet, depot, cut_after), in_background(revoke_some)]
        enough = held + random.randint(500, BACKLOG_ROSTERS - 2000)
        while threads[0].is_alive() and taker.ask("status")["facts"] < enough:
            taker.attempt("trusted", key=random.choice(subkeys))
        if victim:
            victim.suffer("kill")
        for thread in threads:
            thread.join()
        taker.ask_about([TEAM], tuple(subkeys))
        taker.meet(depot)
        taker.ask_about([f"south/team-{random.randrange(500)}"], tuple(subkeys), is_due=True)
        taker.stop()


def killed_ahead_of_a_commit(net: Regions) -> None:
    """A revocation comes during an import. As soon as the device says no, it is killed, wiped, put back, or called by a third."""
    members = [net.new_key(net.root, "south") for _ in range(ROUNDS)]
    net.root.roster(members, OWN_TEAM)
    signer = net.join("signer", net.root, "south", "admin")
    for number, key in enumerate(members):
        backlog = sign_backlog(signer, members, IMPORTED_ROSTERS)
        taker, third = (net.join(f"{name}-{number}", net.root, "north", keep=("north", "south") * (number % 3 == 2)) for name in ("taker", "third"))
        taker.suffer("backup", restart=False)
        log = slow_the_log(taker)
        taker.revive()
        taker.meet(net.root)
        net.root.revoke(key)
        before = log.read_bytes()
        importing = in_background(taker.http, "POST", "facts", {"facts": backlog})
        while importing.is_alive() and log.read_bytes() == before:
            time.sleep(0.01)
        meeting = in_background(net.root.http, "POST", "meetings", {"address": f"127.0.0.1:{taker.port}"})
        while (taker.attempt("trusted", key=key) or {}).get("answer") != "untrusted" and meeting.is_alive():
            time.sleep(0.01)
        taker.note("said no", is_ahead=importing.is_alive())
        if fault := ("kill", "wipe", "old-store", None)[number % 4]:
            taker.launcher = []
            taker.suffer(fault)
        third.meet(taker)
        for device in third, taker:
            device.ask_about([OWN_TEAM], (key,))
        for thread in importing, meeting:
            thread.join()
        for device in taker, third:
            device.stop()


def slow_the_log(device: Asker) -> Path:
    """From the next start on, each sync of the log takes a second, and so does each commit. The home's files stay fast."""
    log, syncs = max((device.folder / "store").glob("facts-*")).resolve(), "fsync,fdatasync"
    device.launcher = ["strace", "-Dfqq", "-o", "/dev/null", "-P", str(log), "-e", f"trace={syncs}", "-e", f"inject={syncs}:delay_enter=1s"]
    return log


SCENES: dict[str, Callable[[Regions], None]] = {
    "relayed-removal": relayed_removal, "conflict-then-revoked-signer": conflict_then_revoked_signer, "conflict-on-a-depot": conflict_on_a_depot,
    **{f"lost-removal-{loss}": lost_removal(loss) for loss in ("wipe", "old-store", "new-disk", "old-folder")},
    "full-phone": full_phone, "removal-on-an-old-depot": removal_on_an_old_depot, "wiped-beside-old-depots": wiped_beside_old_depots,
    "cut-streams": cut_streams, "killed-ahead-of-a-commit": killed_ahead_of_a_commit}
