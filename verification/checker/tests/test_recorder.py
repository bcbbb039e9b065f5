"""What the recorder keeps of a daemon that dies under it. MEETSYNC names the program."""
import os
import signal
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from ..judge.history import read_folder
from ..record import kit
from ..record.daemon import Daemon
from ..record.recorder import NoAnswer, Recorder


class KilledWhileListing(unittest.TestCase):
    def test_what_it_listed_is_on_record(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        machine = mock.Mock(program=os.environ["MEETSYNC"], recorder=Recorder(folder, "m"), history=folder, scratch=folder, index=0)
        kit.command(machine.program, folder / "root", "found")
        roster = kit.command(machine.program, folder / "root", "roster", "sign", "t", "--empty", "--even-if-stale", "--yes")
        daemon = Daemon(machine, folder / "root", "root")
        self.addCleanup(daemon.process.kill)
        daemon.reads_bulletins = True
        with mock.patch.object(daemon, "read_bulletins", side_effect=NoAnswer("down")), self.assertRaises(NoAnswer):
            daemon.follow()
        daemon.stop(signal.SIGKILL)
        shown = {event["body"].get("id") for file in read_folder(folder) for event in file if event.get("body")}
        self.assertIn(roster["id"][:16], shown)
