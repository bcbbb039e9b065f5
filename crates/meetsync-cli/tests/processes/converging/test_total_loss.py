"""The field guide's way back, once every device has lost its store and its second copy."""

import re
import shutil
import unittest
from pathlib import Path

from support import YES, ProcessTest

GUIDE = Path(__file__).parents[5] / "docs/field-guide.md"


class TotalLoss(ProcessTest):
    def test_every_branch_answers_again(self):
        harbor, airfield, depot = (self.device(name) for name in ("harbor", "airfield", "depot"))
        welcome = harbor.ok("found", "--root", airfield.key, "--root", depot.key)["welcome"]
        harbor.serve()
        for root in airfield, depot:
            root.ok("accept", welcome)
        provisioned = [root.sponsor(name, "--role", "admin", "--scope", name) for root, name in ((harbor, "n"), (airfield, "s"))]
        fleet = [harbor, airfield, depot, *provisioned]
        for device in fleet[1:]:
            device.meet(harbor)
        harbor.ok("snapshot", self.home / "stick")
        harbor.stop()
        for device in fleet:
            for folder in "store", "store.revocations":
                shutil.rmtree(device.dir / folder)
        for device in provisioned:
            device.ok("provision", self.home / "stick")
        for device in fleet:
            device.serve()
        how_many = {"one": 1, "both": 2}[re.search(r"first run \[`declare-current`\S+ on (\w+)", GUIDE.read_text())[1]]
        for device in provisioned[:how_many]:
            device.ok("declare-current", "--yes")
        for device in fleet:
            for peer in set(provisioned) - {device}:
                device.meet(peer)
        answers = [device.run("check", admin.key).returncode for device in fleet for admin in provisioned]
        self.assertEqual(answers, [YES] * 10)


if __name__ == "__main__":
    unittest.main()
