"""The judge's evaluation of the trust rules gives the answers of the reference model."""
import gzip
import json
import unittest
from pathlib import Path

from ..judge.rules import Catalog, Trust

CASES = Path(__file__).parents[2] / "crates/meetsync/tests/library/trust/model/cases.jsonl.gz"
CHARTER = {"via": None, "body": {"kind": "charter", "roots": ["root0", "root1", "root2"], "quorum": 2}}


def as_view(fact):
    guardians = {"keys": fact.get("guardians"), "quorum": fact.get("quorum")}
    cosignatures = [{"signer": key} for key in fact.get("cosigners", ())]
    return {**fact, "body": {**fact, "guardians": guardians, "cosignatures": cosignatures}}


class Rules(unittest.TestCase):
    def test_the_models_cases(self):
        for line in gzip.decompress(CASES.read_bytes()).splitlines():
            case = json.loads(line)
            # The API never shows a fact without consent, so the judge has no rule for one.
            views = {fact["id"]: as_view(fact) for fact in case["facts"] if fact.get("consent", True)}
            catalog = Catalog({"charter": CHARTER, **views})
            trust, keys = Trust(catalog, lambda id: True), sorted(catalog.roots | catalog.enrollments.keys())
            self.assertEqual(sorted(filter(catalog.chain, views)), case["valid"])
            self.assertEqual(sorted(trust.all_live()), case["live"])
            self.assertEqual(list(filter(trust.trusted, keys)), case["trusted"])
            for team, expected in case["teams"].items():
                version, _, conflicts = trust.roster(team)
                allowed = [key for key in keys if trust.allowed(key, team)]
                self.assertEqual({"version": version, "conflicts": conflicts[::-1], "allowed": allowed}, expected)
