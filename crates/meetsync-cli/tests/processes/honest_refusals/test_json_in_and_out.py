"""Unknown arguments are errors at any depth, and `--json` prints one line."""

import json
import unittest

from support import NO, YES, ProcessTest

LABELS = {"labels": {}}


class NestedArguments(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.consent = self.device("new").ok("join", self.root.ok("invite")["invitation"])["consent"]

    def assert_unknown(self, path, body, name):
        status, answer = self.root.api("POST", path, body)
        self.assertEqual(status, 400, answer)
        self.assertIn(f"unknown field `{name}`", answer["error"]["message"])

    def test_in_a_consent_and_its_guardians(self):
        body = {"role": "admin", "even_if_stale": True, "consent": self.consent | LABELS}
        guardians = self.consent["guardians"] | {"scope": "north"}
        for slip in {"scope": "north"}, LABELS | {"scope": "north"}, {"guardians": guardians}:
            self.assert_unknown("/v1/enrollments", body | {"consent": self.consent | slip}, "scope")
        self.assert_unknown("/v1/enrollments", body | LABELS, "labels")
        self.assertEqual(self.root.api("POST", "/v1/enrollments", body)[0], 200)

    def test_a_field_that_is_given_twice_beside_labels(self):
        body = json.dumps({"consent": LABELS | self.consent, "even_if_stale": True, "role": "device"})
        for name, twice in ("role", body[:-1] + ', "role": "admin"}'), ("key", body.replace('"key":', '"key": "", "key":')):
            status, answer = self.root.api("POST", "/v1/enrollments", twice.encode())
            self.assertEqual(status, 400, answer)
            self.assertIn(f"duplicate field `{name}`", answer["error"]["message"])

    def test_in_a_bundles_start(self):
        body = {"start": self.root.api("GET", "/v1/bundles/start")[1] | LABELS, "contents": "00" * 32}
        self.assert_unknown("/v1/bundles/vouch", body | {"start": body["start"] | {"x": 1}}, "x")
        self.assertEqual(self.root.api("POST", "/v1/bundles/vouch", body)[0], 200)

    def test_in_a_cosignature(self):
        key, cosignature = self.root.sponsor("tablet").key, {"signer": self.root.key, "signature": "00" * 64}
        self.assert_unknown("/v1/revocations", {"key": key, "cosignatures": [cosignature | {"x": 1}]}, "x")
        plan = self.root.api("GET", f"/v1/revocation-plan?key={key}")[1] | LABELS
        answer = self.root.api("POST", "/v1/revocations", {"key": key, "plan": plan, "cosignatures": [cosignature | LABELS]})
        self.assertNotIn("unknown field", json.dumps(answer))


class OneLine(ProcessTest):
    def test_for_a_key_that_is_not_ed25519(self):
        root, question = self.founder(), ("authorized-keys", "--team", "north", "AAAAB3NzaC1yc2EAAAADAQAB")
        done = root.run("--json", *question)
        self.assertEqual((done.returncode, json.loads(done.stdout)["answer"]), (NO, "denied"))
        self.assertEqual(root.run(*question).stdout, "")

    def test_for_a_revocation_whose_picture_cannot_be_written(self):
        root = self.founder()
        done = root.run("--json", "revoke", root.sponsor("tablet").key, "--yes", "--qr-file", self.home / "no" / "code.png")
        self.assertEqual((done.returncode, json.loads(done.stdout)["revoked"]), (YES, True))
        self.assertIn("there is no QR code", done.stderr)


if __name__ == "__main__":
    unittest.main()
