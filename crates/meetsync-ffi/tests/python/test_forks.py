"""What a forked process has inherited is over, and ending it there takes nothing from the parent."""

import multiprocessing
import os
import signal
import subprocess
import sys

from meetsync import *
from support import GIVE_UP_SECONDS, Events, NetworkTest, new_signer


class Inheritance(NetworkTest):
    def in_a_child(self, check):
        child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
        child.start()
        child.join(GIVE_UP_SECONDS)
        self.assertEqual(child.exitcode, 0)

    def test_a_meeting_a_schedule_and_a_broadcast_do_nothing(self):
        meeting, schedule, broadcast = self.root.meet(Side.DIALER, 185), self.root.schedule(), self.root.broadcast(200)

        def check():
            meeting.receive(b"\0" * 100)
            self.assertIsNone(meeting.next_packet())
            self.assertIn("forked", meeting.finish().reason)
            self.assertIsNone(schedule.next_task())
            self.assertRaises(MeetsyncError.InUse, broadcast.next_turn)
            self.assertRaises(MeetsyncError.InUse, self.root.status)

        self.in_a_child(check)
        self.assertTrue(meeting.next_packet())
        meeting.finish()
        broadcast.stop()

    def test_a_child_that_shuts_the_device_down_and_drops_it_leaves_it_to_the_parent(self):
        signer = new_signer()
        self.enroll(signer)
        start = lambda how: how(self.folder("phone"), signer, self.root.credentials(signer.key()))
        held = [start(Device.join)]
        events = Events(held[0])

        def end():
            events.subscription.cancel()
            held[0].shut_down()
            held.clear()

        self.in_a_child(end)
        phone = self.keep(held[0])
        self.assertRaises(MeetsyncError.InUse, start, Device.open)
        self.meet(phone, self.root)
        events.next(Event.FRESH)

    def test_a_child_opens_a_device_of_its_own(self):
        def found():
            device = Device.found(self.folder("own"), new_signer())
            device.sign_roster("north", [device.key()], even_if_stale=True)
            device.shut_down()

        self.in_a_child(found)

    def test_a_worker_does_not_keep_a_killed_apps_folder_locked(self):
        seed = random_seed()
        signer = Signer.from_seed(seed)
        self.enroll(signer)
        folder, credentials = self.folder("app"), self.root.credentials(signer.key())
        code = f"""
import os, signal
from meetsync import *
device = Device.join({folder!r}, Signer.from_seed({seed!r}), {credentials!r})
if os.fork() == 0:
    print(os.getpid(), flush=True)
signal.pause()"""
        with subprocess.Popen([sys.executable, "-c", code], stdout=subprocess.PIPE) as app:
            try:
                self.addCleanup(os.kill, int(app.stdout.readline()), signal.SIGKILL)
                self.assertRaises(MeetsyncError.InUse, Device.open, folder, signer, credentials)
            finally:
                app.kill()
        self.keep(Device.open(folder, signer, credentials))
