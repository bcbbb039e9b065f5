"""Devices that run the real programs of earlier releases, which scripts/build-previous-release builds."""

import os
import unittest
from pathlib import Path

from support import Device

# Release 0.3.0.
PREVIOUS = os.environ.get("MEETSYNC_PREVIOUS", "")
RELEASE_0_2_0 = os.environ.get("MEETSYNC_0_2_0", "")

needs_previous = unittest.skipUnless(Path(PREVIOUS).is_file(), "MEETSYNC_PREVIOUS names no program")
needs_0_2_0 = unittest.skipUnless(Path(RELEASE_0_2_0).is_file(), "MEETSYNC_0_2_0 names no program")


class Previous(Device):
    """A device that runs the previous release, until it is upgraded."""

    program, is_upgraded = PREVIOUS, False

    def command(self, *arguments: object) -> list[str]:
        current, *rest = super().command(*arguments)
        return [current if self.is_upgraded else self.program, *rest]


class Release020(Previous):
    """A device that runs release 0.2.0, until it is upgraded."""

    program = RELEASE_0_2_0
