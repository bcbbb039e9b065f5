"""A short run of real daemons under load and faults. MEETSYNC names the program."""
import os
import shutil
import tempfile
import unittest
from pathlib import Path

from .. import contract
from ..contract.full_members import BESIDE_A_FULL_MEMBER
from ..contract.keeping import LOST_ONLY_ITS_STORE
from ..contract.refusals import AFTER_A_NEW_MEMBER
from ..judge import GROUPS, judge_folder
from ..record import local

EVIDENCE = ("answers judged", "sides of complete meetings judged", "restarts that owed facts", "bad facts offered", "events judged",
            "facts taken from peers", "answers held against their witnesses", "replays that were answered",
            "revocations that owed a notice", "revocations taken from peers", "reasons judged", "teams listed as agreed",
            "contract: questions soon after a finished meeting", "contract: yeses held against their witnesses")


class RealRun(unittest.TestCase):
    def assert_only_known_issues(self, findings, folder):
        """Random faults reach bugs 1770, 2603, 2604 and 4201 in some runs. The judge fails those, and marked tests show each every time."""
        report = f"\n{findings}\nThe run is kept in {folder}"
        complaints = [complaint for each in findings.violations.values() for complaint in each]
        known = contract.LEFT_OUT, LOST_ONLY_ITS_STORE, AFTER_A_NEW_MEMBER, BESIDE_A_FULL_MEMBER
        self.assertFalse([each for each in complaints if not any(words in each for words in known)], report)

    def test_the_promises_hold(self):
        folder = Path(tempfile.mkdtemp(prefix="checker"))
        history = local.run(os.environ["MEETSYNC"], folder, machines=2, seconds=25, load_options=["--fault-gap=4", "--flood=300", "--flood-gap=3"])
        findings = judge_folder(history, skew=0.01, groups=(contract, *GROUPS))
        self.assert_only_known_issues(findings, folder)
        for evidence in EVIDENCE:
            self.assertTrue(findings.counts[evidence], f"no {evidence}\n{findings}")
        shutil.rmtree(folder)

    def test_they_hold_for_new_and_partial_devices(self):
        folder = Path(tempfile.mkdtemp(prefix="checker"))
        history = local.run(os.environ["MEETSYNC"], folder, machines=2, seconds=15, load_options=["--fault-gap=4", "--flood=300"], is_partial=True)
        findings = judge_folder(history, skew=0.01, groups=(contract,))
        self.assert_only_known_issues(findings, folder)
        self.assertTrue(findings.counts["contract: answers held against all the facts of a whole device"], findings)
        shutil.rmtree(folder)
