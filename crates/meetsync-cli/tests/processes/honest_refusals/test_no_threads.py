"""A request that finds no thread to spare is answered, or fails with that reason."""

import os
import unittest

from support import ProcessTest, comes_to_hold
from test_daemon_stays_up import compiled

# While that file exists no thread can be started, or only by the main thread if MAIN_MAY_START is set.
NO_THREADS = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <unistd.h>
    int pthread_create(void *thread, void *options, void *start, void *argument) {
        int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
        int is_spared = getenv("MAIN_MAY_START") && gettid() == getpid();
        return is_spared || access(getenv("NO_THREADS_IF"), F_OK) ? real(thread, options, start, argument) : EAGAIN;
    }
"""


class NoThreads(ProcessTest):
    def daemon_without_threads(self, **variables):
        shim, shortage, self.log = compiled(NO_THREADS, self.home / "shim.so"), self.home / "shortage", self.home / "log"
        with self.log.open("w") as log:
            root = self.founder().serve(env={**os.environ, "LD_PRELOAD": shim, "NO_THREADS_IF": str(shortage), **variables}, stderr=log)
        root.ok("status")
        shortage.touch()
        return root

    def test_a_request_to_an_idle_daemon_gets_a_reply(self):
        root = self.daemon_without_threads()
        self.assertTrue(comes_to_hold(lambda: len(os.listdir(f"/proc/{root.daemon.pid}/task")) == 1))
        try:
            root.api("GET", "/v1/status")
        except ConnectionError:
            self.fail("it gives no reply")
        self.assertNotIn("panicked", self.log.read_text())

    def test_a_request_that_is_refused_for_that_is_not_done_later(self):
        root = self.daemon_without_threads()
        self.assertTrue(comes_to_hold(lambda: len(os.listdir(f"/proc/{root.daemon.pid}/task")) == 1))
        roster = {"team": "north", "members": [], "even_if_stale": True}
        self.assertIn("no thread can be started", root.api("POST", "/v1/rosters", roster)[1]["error"]["message"])
        (self.home / "shortage").unlink()
        self.assertEqual(root.api("POST", "/v1/rosters", {**roster, "members": [root.key]})[0], 200)
        self.assertEqual(root.api("GET", "/v1/team?team=north")[1]["roster"]["version"], 1)

    def test_an_audit_does_not_panic(self):
        root = self.daemon_without_threads(MAIN_MAY_START="")
        self.assertNotIn("panicked", str(root.api("POST", "/v1/audit")[1]))


if __name__ == "__main__":
    unittest.main()
