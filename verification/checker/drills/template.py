"""A team admin's folder, with a store that is worth converting or compacting."""
import json
import random
import signal
from concurrent.futures import ThreadPoolExecutor

from ..record.daemon import Daemon
from ..record.kit import command, enroll, join

TEAM, KEYS = "north/team", 200


def make_template(options, folder, is_old):
    """It has caught up, and has devices and subkeys, some revoked. Half its rosters are by a deputy whom it has revoked."""
    program, home = options.old_program if is_old else options.program, folder.parent
    command(program, home / "root", "found")
    command(program, home / "root", "snapshot", home / "snapshot")
    enroll(program, folder, home / "root", "admin", TEAM)
    command(program, folder, "provision", home / "snapshot")
    deputys_key = enroll(program, home / "deputy", folder, "admin", TEAM)
    invitation = command(program, folder, "invite")["invitation"]
    admin, deputy = (Daemon(options, each, each.name, is_old) for each in (folder, home / "deputy"))

    def add_key(number):
        consent = join(program, home / f"key{number}", invitation)["consent"]
        admin.post("enrollments", consent=consent, role="subkey" if number % 2 else "device", even_if_stale=True)
        if number % 5 == 0:
            admin.post("revocations", key=consent["key"])
        return consent["key"]

    def add_roster(number):
        """Not on record, which would only be bulk."""
        roster = {"team": f"{TEAM}/{number % 500}", "version": number + 1, "members": random.sample(keys, 8), "even_if_stale": True}
        fact = (deputy if number % 2 else admin).exchange("POST", "rosters", json.dumps(roster).encode())
        if number % 2:
            admin.exchange("POST", "facts", json.dumps({"facts": [fact["bytes"]]}).encode())

    with ThreadPoolExecutor(8) as pool:
        keys = list(pool.map(add_key, range(KEYS)))
        list(pool.map(add_roster, range(options.facts)))
    admin.post("revocations", key=deputys_key)
    for daemon in admin, deputy:
        daemon.stop(signal.SIGTERM)
