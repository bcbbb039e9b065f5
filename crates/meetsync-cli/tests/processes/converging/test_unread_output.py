"""Nothing that a daemon writes to may hold it up, and it ends only when it is told to."""

import contextlib
import os
import select
import signal
import socket
import unittest

from support import ERROR, GIVE_UP_SECONDS, ProcessTest, comes_to_hold
from test_daemon_stays_up import compiled

# A meeting's thread writes to its cut link just as the daemon takes its own place.
BROKEN_PIPE_AT_EXEC = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <pthread.h>
    #include <unistd.h>
    static void *write_to_nobody(void *nothing) {
        int ends[2];
        if (!pipe(ends) && !close(ends[0]) && write(ends[1], "", 1)) close(ends[1]);
        return nothing;
    }
    int execvp(const char *file, char *const arguments[]) {
        int (*real)(const char *, char *const[]) = dlsym(RTLD_NEXT, "execvp");
        pthread_t thread;
        pthread_create(&thread, 0, write_to_nobody, 0);
        pthread_join(thread, 0);
        return real(file, arguments);
    }
"""


def fill(pipe):
    with open(f"/proc/self/fd/{pipe}", "wb", buffering=0) as file:
        os.set_blocking(file.fileno(), False)
        while file.write(b"\n" * 4096):
            pass


def answers(device):
    with contextlib.suppress(OSError):
        return device.api("GET", "/v1/status")[0] == 200


class UnreadOutput(ProcessTest):
    def setUp(self):
        super().setUp()
        self.reader, self.writer = os.pipe()
        self.addCleanup(os.close, self.reader)
        self.addCleanup(os.close, self.writer)
        fill(self.writer)
        self.root = self.founder()

    def test_a_revocation_is_passed_on_and_a_signal_is_obeyed(self):
        stolen, peer = self.root.sponsor("stolen").key, self.root.sponsor("peer").serve()
        (self.root.dir / "config.toml").write_text(f'peers = ["{peer.address}"]\n')
        self.root.daemon = self.root.start("--log", "debug", "serve", "--listen", "127.0.0.1:0", stdout=self.writer, stderr=self.writer)
        self.assertTrue(comes_to_hold(lambda: peer.standing(stolen) == "trusted"))
        self.root.ok("revoke", stolen, "--yes")
        self.assertTrue(comes_to_hold(lambda: peer.standing(stolen) == "revoked"))
        self.root.stop()
        self.assertEqual(self.root.daemon.returncode, 0)

    def test_a_daemon_that_fails_exits(self):
        with socket.create_server(("127.0.0.1", 0)) as taken:
            daemon = self.root.start("serve", "--listen", f"127.0.0.1:{taken.getsockname()[1]}", stderr=self.writer)
            self.assertEqual(daemon.wait(GIVE_UP_SECONDS), ERROR)

    def test_lines_beyond_the_queue_are_dropped_and_counted(self):
        # Each of these makes a line of over 700 bytes.
        entries = [f"{number}/{'x' * 300}" for number in range(3000)]
        (self.root.dir / "config.toml").write_text(f"peers = {entries}\n")
        self.root.serve(log="warn", stderr=self.writer)

        def unmet():
            return self.root.api("GET", "/v1/status")[1]["unmet_peers"]

        self.assertTrue(comes_to_hold(lambda: all("no slash" in peer["reason"] for peer in unmet())))
        log = b""
        while not (b"were dropped" in log and log.endswith(b"\n")):
            self.assertTrue(select.select([self.reader], [], [], GIVE_UP_SECONDS)[0])
            log += os.read(self.reader, 1 << 20)
        self.assertEqual(log.count(b"is not being met") + int(log.split(b"lines=")[1]), len(entries))

    def test_a_client_that_reads_nothing_holds_up_no_meeting(self):
        phone = self.root.sponsor("phone")
        self.root.serve()
        for request in b"GET /v1/events HTTP/1.1\r\n\r\n", b"GET /v1/openapi.json HTTP/1.1\r\n\r\n" * 100, b"GET /v1/st":
            client = socket.socket(socket.AF_UNIX)
            self.addCleanup(client.close)
            client.connect(str(self.root.dir / "api.sock"))
            client.sendall(request)
        phone.meet(self.root)
        self.root.stop()


class Signals(ProcessTest):
    def restart(self, device):
        with contextlib.suppress(OSError):
            device.api("POST", "/v1/restart")
        self.assertIn("listen", device.daemon.stdout.readline())

    def test_a_broken_pipe_during_a_restart_does_not_end_it(self):
        shim = compiled(BROKEN_PIPE_AT_EXEC, self.home / "shim.so")
        root = self.founder().serve(env={**os.environ, "LD_PRELOAD": shim})
        self.restart(root)
        self.restart(root)
        self.assertTrue(answers(root))

    def test_signals_that_ask_for_no_end_are_ignored(self):
        root = self.founder().serve()
        for number in signal.SIGUSR1, signal.SIGUSR2, signal.SIGXFSZ, signal.SIGTTOU, signal.SIGPIPE:
            root.daemon.send_signal(number)
            self.assertTrue(answers(root), number)


if __name__ == "__main__":
    unittest.main()
