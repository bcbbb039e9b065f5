"""A phone goes on answering after another program has filled its disk. `scripts/full-week` repeats the week on ext4 and Btrfs."""

import contextlib
import functools
import inspect
import os
import random
import subprocess
import sys
import threading
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import ProcessTest, comes_to_hold

TEAM = "north/t0"
BLOCK = 4096
MEETINGS_A_DAY = 96
USUAL_BALLAST = 48 << 20
NO_BALLAST = "disk_ballast_bytes = 0\n"


def where_it_may_mount(test):
    @functools.wraps(test)
    def run(self):
        if "MAY_MOUNT" in os.environ:
            return test(self)
        command = ["unshare", "-rm", sys.executable, "-B", inspect.getfile(test), f"{type(self).__name__}.{test.__name__}"]
        done = subprocess.run(command, env={**os.environ, "MAY_MOUNT": ""}, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stderr[-3000:])

    return run


class OnASmallDisk(ProcessTest):
    MOUNT = "mount -t tmpfs -o size=160m none disk"

    def set_up(self, settings=""):
        self.disk, self.filling = self.home / "disk", threading.Lock()
        self.disk.mkdir()
        subprocess.run(["sh", "-ec", self.MOUNT], cwd=self.home, check=True)
        self.addCleanup(subprocess.run, ["umount", "-l", self.disk], check=True)
        self.root = self.founder()
        (self.root.dir / "config.toml").write_text("find_peers = false\n" + NO_BALLAST)
        self.root.serve()
        self.network = bytes.fromhex(self.root.ok("status")["network"])
        self.admin = self.root.sponsor("admin", "--role", "admin", "--scope", "north")
        (self.admin.dir / "config.toml").write_text("find_peers = false\n" + NO_BALLAST)
        self.admin.serve().meet(self.root)
        self.admin_key = self.admin.key
        self.phone = self.device("disk/phone")
        request = self.phone.ok("join", self.root.ok("invite")["invitation"], "--keep", "north")["request"]
        (self.phone.dir / "config.toml").write_text(f'keep = ["north"]\nnever_restored = "../own"\n{settings}')
        self.phone.ok("accept", self.root.ok("enroll", request, "--scope", TEAM, "--even-if-stale", "--yes")["welcome"])
        self.admin.meet(self.root)
        self.phone.serve()
        self.meet(self.root)

    def post(self, device, path, **body):
        status, reply = device.api("POST", f"/v1/{path}", body)
        self.assertEqual(status, 200, reply)
        return reply

    def enroll(self, count, role, scope="north"):
        keys, enrollments = [], []
        for secret in (Ed25519PrivateKey.generate() for _ in range(count)):
            key = secret.public_key().public_bytes_raw()
            signed = b"meetsync\x02" + self.network + b"\x01" + key + bytes.fromhex(self.admin_key) + b"\x00"
            consent = {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": secret.sign(signed).hex()}
            enrollments.append({"consent": consent, "role": role, "scope": scope, "even_if_stale": True})
            keys.append(key.hex())
        self.post(self.admin, "enrollment-batches", enrollments=enrollments)
        return keys

    def meet(self, peer):
        return self.post(self.phone, "meetings", address=peer.address)

    def answer(self, question):
        """The phone's, or the reason for its refusal."""
        reply = self.phone.api("GET", f"/v1/{question}")[1]
        return reply.get("answer") or reply["error"].get("stale", {}).get("reason") or reply

    def come_to_rest(self):
        self.assertTrue(comes_to_hold(lambda: not self.phone.api("GET", "/v1/status")[1]["maintaining"]))

    def kill_and_start(self):
        self.come_to_rest()
        self.phone.daemon.kill()
        self.phone.daemon.wait()
        self.phone.serve()

    def ballast(self):
        total = 0
        for piece in (self.phone.dir / "store").glob("ballast-*"):
            with contextlib.suppress(FileNotFoundError):
                total += piece.stat().st_size
        return total

    def take_every_free_byte(self):
        """It goes by failed writes, since a file system may report less than it has."""
        with self.filling, contextlib.suppress(OSError), open(self.disk / "photographs", "ab", buffering=0) as file:
            for size in (256 * BLOCK, 16 * BLOCK, BLOCK):
                with contextlib.suppress(OSError):
                    while file.write(os.urandom(size)):
                        pass


class Week(OnASmallDisk):
    PAUSE_SECONDS = 0.5

    def keep_taking(self):
        done = threading.Event()

        def take():
            while not done.wait(self.PAUSE_SECONDS):
                self.take_every_free_byte()

        program = threading.Thread(target=take)
        program.start()
        self.addCleanup(program.join)
        self.addCleanup(done.set)

    def live_through_a_week(self):
        """The busiest region of 25 gets about 1,150 facts a day. The app is killed four times a day. Yields after each day."""
        chance, tablets = random.Random(1), self.enroll(400, "device")
        subkeys = [key for _ in range(10) for key in self.enroll(500, "subkey")]
        self.meet(self.admin)
        self.assertTrue(comes_to_hold(lambda: self.ballast() >= USUAL_BALLAST))
        self.take_every_free_byte()
        self.keep_taking()
        for meeting in range(1, 7 * MEETINGS_A_DAY + 1):
            tablets += self.enroll(1, "device")
            subkeys += self.enroll(6, "subkey")
            for _ in range(2):
                self.post(self.admin, "revocations", key=(revoked := subkeys.pop(0)))
            stays, leaves = tablets[meeting % 2], tablets[1 - meeting % 2]
            for team in (TEAM, *(f"north/t{chance.randrange(1, 100)}" for _ in range(2))):
                members = [stays, *chance.sample(tablets[2:], 15)]
                self.post(self.admin, "rosters", team=team, members=members, even_if_stale=True)
            report = self.meet(self.admin)
            if meeting % (MEETINGS_A_DAY // 4) == 0:
                self.kill_and_start()
            questions = *(f"allowed?team={TEAM}&key={key}" for key in (stays, leaves)), f"trusted?key={revoked}"
            answers = list(map(self.answer, questions))
            self.assertEqual(answers, ["allowed", "denied", "untrusted"], (meeting, self.ballast(), report))
            self.take_every_free_byte()
            if meeting % MEETINGS_A_DAY == 0:
                yield

    @where_it_may_mount
    def test_it_answers_for_its_team_beside_a_program_that_takes_every_free_byte(self):
        self.set_up()
        self.assertEqual(len(list(self.live_through_a_week())), 7)


class WithoutBallast(OnASmallDisk):
    @where_it_may_mount
    def test_a_kill_at_rest_stops_no_answer(self):
        self.set_up(NO_BALLAST)
        tablets = self.enroll(4, "device")
        self.meet(self.admin)
        self.come_to_rest()
        self.take_every_free_byte()
        for tablet in tablets[1:]:
            self.post(self.admin, "revocations", key=tablet)
            self.meet(self.admin)
            self.kill_and_start()
            self.assertEqual([self.answer(f"trusted?key={key}") for key in (tablets[0], tablet)], ["trusted", "untrusted"])

    @where_it_may_mount
    def test_nor_does_it_if_the_disk_has_filled_while_there_was_no_note(self):
        self.set_up(NO_BALLAST)
        tablet = self.enroll(1, "device")[0]
        self.meet(self.admin)
        self.come_to_rest()
        (self.disk / "own/at-rest").unlink()
        self.take_every_free_byte()
        self.kill_and_start()
        self.take_every_free_byte()
        self.meet(self.admin)
        self.kill_and_start()
        self.assertEqual(self.answer(f"trusted?key={tablet}"), "trusted")


if __name__ == "__main__":
    unittest.main()
