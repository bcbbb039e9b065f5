"""A daemon that cannot repair its store meets the carrier of more revocations than one call hands over."""

import unittest

from test_kept_in_repair import Waiting


class FetchedInRepair(Waiting):
    def test_no_key_gets_a_yes_from_a_witness_that_has_not_heard(self):
        revocations = self.set_up(900)
        self.root.api("POST", "/v1/facts", {"facts": revocations})
        for _ in range(6):
            self.root.run("meet", self.tablet.address)
        self.repair_and_meet()
        answers = [self.tablet.api("GET", f"/v1/trusted?key={key}")[1].get("answer") for key in self.keys]
        self.assertEqual(answers.count("trusted"), 0)
        self.tablet.meet(self.root)
        self.assertEqual({self.tablet.standing(key) for key in self.keys[::100]}, {"revoked"})
        self.assertEqual(self.yeses([self.uninformed.key]), [self.uninformed.key])


if __name__ == "__main__":
    unittest.main()
