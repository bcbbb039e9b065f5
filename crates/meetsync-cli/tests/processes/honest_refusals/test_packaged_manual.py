"""The Debian package's copy of the manual links only to what the package has."""

import re
import subprocess
import unittest
from pathlib import Path

from support import ProcessTest

COPY = Path(__file__).resolve().parents[5] / "packaging/debian/manual"


class PackagedManual(ProcessTest):
    def test_every_link_leads_to_a_file_of_the_package(self):
        subprocess.run([COPY, self.home], check=True)
        text = "".join(page.read_text(encoding="utf-8") for page in self.home.glob("*.md"))
        linked = set(re.findall(r"\]\(([^\s)#:]+)[)#]", text))
        self.assertIn("architecture.svg", linked)
        self.assertEqual(linked - {file.name for file in self.home.iterdir()}, set())


if __name__ == "__main__":
    unittest.main()
