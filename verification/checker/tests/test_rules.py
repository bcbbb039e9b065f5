"""The judge's evaluation of the trust rules gives the answers of the reference model."""
import gzip
import json
import unittest
from pathlib import Path

from ..judge.rules import Catalog, Trust

CASES = Path(__file__).parents[3] / "crates/meetsync/tests/library/trust/model/cases.jsonl.gz"
CHARTER = {"author": None, "via": None, "bytes": "charter", "body": {"kind": "charter", "roots": ["root0", "root1", "root2"], "quorum": 2}}


def as_view(fact):
    body = {**fact, "guardians": guardians_in(fact)}
    if fact["kind"] == "revocation":
        body["proof"] = proof_of(fact)
    elif fact["kind"] == "notice":
        body["revocation"] = fact["revocation"]["id"]
    return {"via": None, **fact, "body": body, "bytes": fact["id"]}


def guardians_in(consent):
    return {"keys": consent.get("guardians"), "quorum": consent.get("quorum")}


def proof_of(revocation):
    """The model leaves the form open. This is the only one that could fit."""
    consents, cosignatures = revocation["consents"], [{"signer": key} for key in revocation["cosigners"]]
    if not consents:
        return {"by": "roots" if cosignatures else "itself", "cosignatures": cosignatures}
    if len(consents) > 1 or consents[0]["sponsor"] == revocation["author"] and not cosignatures:
        return {"by": "sponsor", "path": consents}
    return {"by": "guardians", "sponsor": consents[0]["sponsor"], "guardians": guardians_in(consents[0]), "cosignatures": cosignatures}


def is_well_signed(fact):
    """The API never shows a fact with a consent that its key did not sign, so the rules here have no word for one."""
    consents = fact.get("consents", ())
    below = [fact.get("key"), *(consent["sponsor"] for consent in consents)]
    return fact.get("consent", True) and all(consent["is_signed"] and consent["key"] == key for consent, key in zip(consents, below))


class Rules(unittest.TestCase):
    def test_the_models_cases(self):
        for line in gzip.decompress(CASES.read_bytes()).splitlines():
            case = json.loads(line)
            views = {fact["id"]: as_view(fact) for fact in case["facts"] if is_well_signed(fact)}
            catalog = Catalog({"charter": CHARTER, **views})
            trust, keys = Trust(catalog, lambda id: True), sorted(catalog.roots | catalog.enrollments.keys())
            self.assertEqual(sorted(filter(catalog.is_valid, views)), case["valid"])
            self.assertEqual(sorted(trust.all_live()), case["live"])
            self.assertEqual(list(filter(trust.trusted, keys)), case["trusted"])
            for team, expected in case["teams"].items():
                version, _, conflicts = trust.roster(team)
                allowed = [key for key in keys if trust.allowed(key, team)]
                self.assertEqual({"version": version, "conflicts": conflicts[::-1], "allowed": allowed}, expected)
