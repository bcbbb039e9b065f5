"""The memory that an app gives is used once in a process, so each case runs in one of its own."""

import subprocess
import sys
import unittest

from meetsync import Device, MeetsyncError, ProcessMemory, Settings, use_process_memory
from support import GIVE_UP_SECONDS, NetworkTest, new_signer


class Memory(ProcessMemory):
    def __init__(self, is_throttled):
        self.is_throttled, self.written = is_throttled, []

    def left(self):
        return None

    def write(self, bytes):
        if self.is_throttled:
            raise RuntimeError("too many calls")
        self.written.append(bytes)


class AppsMemory(NetworkTest):
    def has_run_in_own_process(self):
        if __name__ != "__main__":
            command = [sys.executable, "-B", __file__, f"{type(self).__name__}.{self._testMethodName}"]
            done = subprocess.run(command, capture_output=True, text=True, timeout=GIVE_UP_SECONDS, check=False)
            self.assertEqual(done.returncode, 0, done.stderr)
        return __name__ != "__main__"

    def reopened_with(self, memory):
        use_process_memory(memory)
        signer, settings = new_signer(), Settings(never_restored=self.folder("second"))
        app = self.join(signer, settings=settings)
        self.meet(app, self.root)
        if not memory.is_throttled:
            self.eventually((self.home / "second/at-rest").exists)
        saved = app.credentials(app.key())
        app.shut_down()
        return self.keep(Device.open(self.folder(signer.key()), signer, saved, settings))

    def test_one_mark_serves_every_start_of_a_process(self):
        if not self.has_run_in_own_process():
            memory = Memory(is_throttled=False)
            self.assertTrue(self.reopened_with(memory).is_trusted(self.root.key()))
            self.assertEqual([len(mark) for mark in memory.written], [32])

    def test_a_memory_that_throws_costs_a_meeting_and_no_start(self):
        if not self.has_run_in_own_process():
            app = self.reopened_with(Memory(is_throttled=True))
            self.assertRaises(MeetsyncError.Stale, app.is_trusted, self.root.key())
            self.meet(app, self.root)
            self.assertTrue(app.is_trusted(self.root.key()))


if __name__ == "__main__":
    unittest.main()
