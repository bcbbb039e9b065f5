"""A sponsor whose key signs through ssh-agent."""

import os
import subprocess
import unittest
from unittest import mock

from one_secret import replaced
from support import ProcessTest, comes_to_hold


class SponsorInAnAgent(ProcessTest):
    def old_keys_standing(self, is_in_agent, has_passphrase=True):
        socket, phrase, typist = self.home / "agent", self.home / "phrase", self.home / "typist"
        self.keep(subprocess.Popen(["ssh-agent", "-D", "-a", socket], stdout=subprocess.DEVNULL))
        self.assertTrue(comes_to_hold(socket.exists))
        phrase.write_text("five other random words here\n")
        typist.write_text(f"#!/bin/sh\ncat {phrase}\n")
        typist.chmod(0o700)
        variables = {"SSH_AUTH_SOCK": socket, "MEETSYNC_PASSPHRASE_FILE": phrase, "SSH_ASKPASS": typist}
        self.enterContext(mock.patch.dict(os.environ, {name: str(path) for name, path in variables.items()}))
        root = self.founder().serve()
        alma, sol = (root.sponsor(name, "--role", "admin") for name in ("alma", "sol"))
        sol.ok("key", "--passphrase")
        if is_in_agent:
            adding = {**os.environ, "SSH_ASKPASS_REQUIRE": "force"}
            subprocess.run(["ssh-add", "-q", sol.dir / "secret.key"], env=adding, stdin=subprocess.DEVNULL, check=True)
        if not has_passphrase:
            del os.environ["MEETSYNC_PASSPHRASE_FILE"]
        tablet = alma.sponsor("tablet")
        old = tablet.key
        sol.serve()
        for device in (alma, sol, tablet) * 2:
            device.meet(root)
        # The tablet moves to Sol, and is stolen before it hears of its new key.
        sol.ok("enroll", tablet.ok("join", sol.ok("invite")["invitation"], "--yes")["request"], "--yes")
        sol.meet(root)
        self.assertEqual(root.api("POST", "/v1/revocations", {"key": tablet.key})[0], 200)
        for device in (sol, alma) * 3:
            device.meet(root)
        self.assertEqual(sol.standing(tablet.key), "revoked")
        self.assertEqual((replaced(root), replaced(alma)), ({old}, {old}))
        alma.ok("revoke", old, "--yes")
        alma.meet(root)
        return root.standing(old), root.run("check", old).stdout.strip()

    def test_it_passes_the_earlier_key_on(self):
        self.assertEqual(self.old_keys_standing(is_in_agent=True), ("revoked", "untrusted"))

    def test_a_sponsor_with_the_agent_alone(self):
        standing = self.old_keys_standing(is_in_agent=True, has_passphrase=False)
        self.assertEqual(standing, ("revoked", "untrusted"), "the earlier key is not ended")

    def test_control_with_the_passphrase_file_alone(self):
        self.assertEqual(self.old_keys_standing(is_in_agent=False), ("revoked", "untrusted"))


if __name__ == "__main__":
    unittest.main()
