"""Verifies a store's facts, and prints every verdict as JSON."""

import argparse
import json
import sys
import time
from pathlib import Path

from blake3 import blake3

from .bulletins import Bulletins
from .facts import read_credentials, read_file
from .reader import Reader, Refused
from .store import Store
from .verdicts import Verdicts, digest_of_ids


def read_bundle(data):
    reader = Reader(data)
    if reader.take(4) != b"MSB1":
        raise Refused("malformed", "not a bundle")
    while length := reader.number(4, "little"):
        part = reader.take(length)
        if reader.take(4) != blake3(part).digest(4):
            raise Refused("malformed", "a part of the bundle is damaged")
        yield from read_file(part)


def load(credentials, bundle):
    _, (charter, *_) = read_credentials(credentials)
    store = Store(charter)
    for fact in read_bundle(bundle):
        store.add(fact)
    return store


def report(store):
    verdicts = Verdicts(store)
    bulletins = Bulletins(verdicts, int(time.time()))

    def team_report(team):
        version, members = verdicts.roster(team) or (None, ())
        return {
            "version": version,
            "members": [key.hex() for key in members],
            "conflicts": verdicts.conflicts(team),
            "allowed": [key.hex() for key in sorted(verdicts.trusted) if verdicts.is_allowed(key, team)],
        }

    return {
        "valid_digest": digest_of_ids(store.facts).hex(),
        "accepted_digest": verdicts.accepted_digest().hex(),
        "keys": {key.hex(): verdicts.standing(key) for key in sorted(verdicts.known)},
        "unrevoked_as_of": {key.hex(): bulletins.unrevoked_as_of(key) for key in sorted(verdicts.trusted)},
        "teams": {team: team_report(team) for team in sorted(verdicts.documents)},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m minisync", description=__doc__)
    parser.add_argument("credentials", type=Path, help="the file of that name in a device's folder, for its charter")
    parser.add_argument("bundle", type=Path, help="what `meetsync export` wrote")
    arguments = parser.parse_args()
    try:
        print(json.dumps(report(load(arguments.credentials.read_bytes(), arguments.bundle.read_bytes())), indent=2))
    except (Refused, OSError) as error:
        sys.exit(f"{error}. Check both paths, and export again.")
