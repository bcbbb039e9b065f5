"""The daemon when BlueZ or its adapter goes and comes back. It needs dbus-daemon, cc and Python's dbus-fast.

BlueZ is a stand-in on a private bus, and the L2CAP socket a local one, so no kernel support is needed.
"""

import os
import queue
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

from support import GIVE_UP_SECONDS, ProcessTest

LOCAL_SOCKETS = r"""
#define _GNU_SOURCE
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_radio(int fd) {
    int type = 0; socklen_t size = sizeof type;
    return !getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &size) && type == SOCK_SEQPACKET;
}
int socket(int family, int type, int protocol) {
    return family == AF_BLUETOOTH ? syscall(SYS_socket, AF_UNIX, type, 0) : syscall(SYS_socket, family, type, protocol);
}
int bind(int fd, const struct sockaddr *address, socklen_t size) {
    sa_family_t any = AF_UNIX;
    return is_radio(fd) ? syscall(SYS_bind, fd, &any, sizeof any) : syscall(SYS_bind, fd, address, size);
}
int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
    return is_radio(fd) ? 0 : syscall(SYS_setsockopt, fd, level, name, value, size);
}
int getsockname(int fd, struct sockaddr *address, socklen_t *size) {
    static const unsigned char public_psm_128[14] = {AF_BLUETOOTH, 0, 128, [12] = 1};
    if (!is_radio(fd)) return syscall(SYS_getsockname, fd, address, size);
    memcpy(address, public_psm_128, *size = sizeof public_psm_128);
    return 0;
}
"""
EVERYTHING = {"serving", "advertising", "scanning"}


class BlueZ:
    def __init__(self, test):
        command = [sys.executable, "-B", Path(__file__).parent.with_name("bluez_stand_in.py")]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = test.keep(subprocess.Popen(command, env=test.environment, text=True, **pipes))
        assert self.process.stdout.readline() == "ready\n"
        self.calls = queue.Queue()
        threading.Thread(target=lambda: [self.calls.put(line.strip()) for line in self.process.stdout], daemon=True).start()

    def order(self, what):
        print(what, file=self.process.stdin, flush=True)

    def asked_for(self):
        calls, deadline = set(), time.monotonic() + GIVE_UP_SECONDS
        while calls != EVERYTHING and time.monotonic() < deadline:
            try:
                calls.add(self.calls.get(timeout=1))
            except queue.Empty:
                pass
        return calls


class Returning(ProcessTest):
    def setUp(self):
        super().setUp()
        shim = self.home / "sockets.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=LOCAL_SOCKETS, text=True, check=True)
        command = ["dbus-daemon", "--session", "--print-address", f"--address=unix:path={self.home}/bus"]
        bus = self.keep(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.environment = {**os.environ, "DBUS_SYSTEM_BUS_ADDRESS": bus.stdout.readline().strip()}
        self.bluez = BlueZ(self)
        arguments = ["--log", "error", "serve", "--listen", "127.0.0.1:0", "--bluetooth"]
        self.daemon = self.founder().start(*arguments, env={**self.environment, "LD_PRELOAD": str(shim)})
        self.assertEqual(self.bluez.asked_for(), EVERYTHING)
        # Into the scan, where the daemon spends nearly all its time, and past the calls that begin it.
        time.sleep(0.5)

    def test_after_a_crash_and_a_quick_restart_of_bluez(self):
        # A crash in the middle of a call is noticed, so one crash could go well by luck.
        for _ in range(5):
            # It queues for the name on the bus, so the restart is quick on any machine.
            crashing, self.bluez = self.bluez, BlueZ(self)
            crashing.process.kill()
            self.assertEqual(self.bluez.asked_for(), EVERYTHING, "after a quick restart")
            time.sleep(0.5)

    def test_control_after_a_slow_restart(self):
        self.bluez.process.kill()
        time.sleep(6)
        self.assertEqual(BlueZ(self).asked_for(), EVERYTHING)

    def test_control_after_the_adapter_was_switched_off(self):
        self.bluez.order("switch off")
        self.assertEqual(self.bluez.asked_for(), EVERYTHING)

    def test_control_after_the_adapter_was_away_for_long(self):
        self.bluez.order("pull out")
        time.sleep(12)
        open_files = lambda: len(os.listdir(f"/proc/{self.daemon.pid}/fd"))
        before = open_files()
        time.sleep(40)
        self.assertLessEqual(open_files(), before + 1)
        self.bluez.order("plug in")
        self.assertEqual(self.bluez.asked_for(), EVERYTHING)


if __name__ == "__main__":
    unittest.main()
