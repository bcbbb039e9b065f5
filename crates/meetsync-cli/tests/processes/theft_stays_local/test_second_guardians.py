"""A key may have other guardians under each sponsor, and a quorum of any of them can revoke it."""

import json
import unittest
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from known_issues import known_issue
from support import NO, ProcessTest


def named(guardians):
    return [word for one in guardians for word in ("--guardian", one.key)]


def scan(device, code):
    url = urlsplit(device.ok("console")["url"])
    with closing(HTTPConnection(url.netloc)) as link:
        link.request("POST", "/console/scan", code, {"Authorization": f"Bearer {url.fragment.removeprefix('token=')}"})
        reply = link.getresponse()
        contents = json.load(reply)
    device.test.assertEqual(reply.status, 200, contents)
    return contents


class SecondGuardians(ProcessTest):
    def setUp(self):
        super().setUp()
        root = self.founder().serve()
        wanda = root.sponsor("wanda", "--role", "admin")
        self.ana, self.ben, self.stranger, *self.first = (root.sponsor(f"phone{n}") for n in range(5))
        tablet, request = root.request("tablet", *named(self.first))
        tablet.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        self.key = tablet.key
        for one in tablet, wanda, self.ana, self.ben, self.stranger, self.first[0]:
            one.meet(root)
        invitation = wanda.ok("invite", *named([self.ana, self.ben]))["invitation"]
        request = tablet.ok("join", invitation, "--keep-key", "--yes", "--even-if-stale")["request"]
        wanda.ok("enroll", request, "--even-if-known", "--even-if-stale", "--yes")
        for one in wanda, self.ana, self.ben, self.stranger:
            one.meet(root)

    def revoke(self, author, *guardians):
        petition = json.loads(author.run("--json", "revoke", self.key, "--yes").stdout)["petition"]
        answers = [f"--cosignature={one.ok('cosign', petition, '--yes')['cosignature']}" for one in guardians]
        return author.run("--json", "revoke", self.key, "--yes", *answers)

    def test_a_guardian_asks_her_fellows(self):
        self.assertEqual(json.loads(self.revoke(self.ana).stdout)["guardians"], [self.ben.key])
        self.revoke(self.ana, self.ben)
        self.assertEqual(self.ana.standing(self.key), "revoked")

    def test_they_answer_a_petition_that_names_the_others(self):
        self.assertEqual(self.revoke(self.stranger, self.first[0], self.ana).returncode, NO)
        self.assertEqual(self.stranger.standing(self.key), "trusted")
        self.revoke(self.stranger, self.first[0], self.ana, self.ben)
        self.assertEqual(self.stranger.standing(self.key), "revoked")

    def assert_console_takes(self, guardian):
        petition = json.loads(self.ana.run("--json", "revoke", self.key, "--yes").stdout)["petition"]
        answer = guardian.ok("cosign", petition, "--yes")["cosignature"]
        scan(self.ana.serve(), answer)

    def test_her_console_takes_the_answer_of_a_first_guardian(self):
        self.assert_console_takes(self.first[0])

    def test_control_her_console_takes_her_fellows(self):
        self.assert_console_takes(self.ben)


class GuardianUnderBoth(ProcessTest):
    @known_issue(2772, "they are counted apart")
    def test_the_console_counts_his_answer_with_either_set(self):
        root = self.founder().serve()
        wanda = root.sponsor("wanda", "--role", "admin")
        ana, ben, both, first = (root.sponsor(f"phone{n}") for n in range(4))
        tablet, request = root.request("tablet", *named([both, first]))
        tablet.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        for one in tablet, wanda:
            one.meet(root)
        invitation = wanda.ok("invite", *named([ana, ben, both]), "--quorum", 3)["invitation"]
        request = tablet.ok("join", invitation, "--keep-key", "--yes", "--even-if-stale")["request"]
        wanda.ok("enroll", request, "--even-if-known", "--even-if-stale", "--yes")
        for one in wanda, ana, both, first:
            one.meet(root)
        petition = json.loads(ana.serve().run("--json", "revoke", tablet.key, "--yes").stdout)["petition"]
        answers = [one.ok("cosign", petition, "--yes")["cosignature"] for one in (both, first)]
        counted_by = {scan(ana, answer)["plan"]["enrollment"] for answer in answers}
        ana.ok("revoke", tablet.key, "--yes", *(f"--cosignature={answer}" for answer in answers))
        self.assertEqual(len(counted_by), 1, "they are counted apart")


if __name__ == "__main__":
    unittest.main()
