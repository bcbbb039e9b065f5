"""How many flipped bits it takes to lose some facts."""
import unittest
from types import SimpleNamespace

from ..judge.durability import flips_needed


def view(author, via, kind, **body):
    return {"author": author, "via": via, "body": {"kind": kind, **body}}


def revocation(author, key, consents=1):
    return view(author, None, "revocation", key=key, proof={"by": "sponsor", "path": [{}] * consents})


VIEWS = {
    "device": view("A", "admin", "enrollment", key="D", role="device"),
    "device revoked": revocation("A", "D"),
    "subkey": view("D", "device", "enrollment", key="S", role="subkey"),
    "subkey revoked": revocation("D", "S"),
    "revoked again": revocation("D", "S"),
    "revoked from above": revocation("A", "S", consents=2),
    "roster 1": view("A", "admin", "roster", members=["D"]),
    "roster 2": view("A", "admin", "roster", members=["D"]),
    "other roster": view("A", "admin", "roster", members=["E"]),
}
CATALOG = SimpleNamespace(
    views=VIEWS,
    revocations={key: [id for id in VIEWS if "revoked" in id and VIEWS[id]["body"]["key"] == key] for key in "DS"},
    body=lambda id: VIEWS[id]["body"],
    kind=lambda id: VIEWS[id]["body"]["kind"],
    names=lambda id: {VIEWS[id]["via"]} - {None},
)


class Flips(unittest.TestCase):
    def test_one_flip_costs_nothing_and_no_revocation_rests_on_anything(self):
        for flips, *lost in [
            (0,),
            (2, "roster 1"),
            (2, "device", "subkey"),
            (3, "device", "roster 1", "roster 2"),
            (4, "subkey", "subkey revoked"),
            (5, "device", "roster 1", "other roster"),
        ]:
            with self.subTest(lost):
                self.assertEqual(flips_needed(CATALOG, set(lost)), flips)
        self.assertEqual(flips_needed(CATALOG, {"device", "roster 1"}, {"roster 1"}), 4)
