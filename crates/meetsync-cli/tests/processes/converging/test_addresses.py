"""Every place reads an address alike, each address of a name is tried, and a peer that is not met is named."""

import json
import os
import socket
import unittest

from support import ERROR, ProcessTest, comes_to_hold
from test_daemon_stays_up import compiled

# A name stands for the addresses in the file of that name. Without such a file the name server never answers.
NAME_SERVER = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <netdb.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <unistd.h>
    int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
        __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
        char path[4096], ip[64];
        FILE *file;
        snprintf(path, sizeof path, "%s/%s", getenv("HOSTS_IN"), name);
        while (!(file = fopen(path, "r"))) usleep(100000);
        int error = EAI_NONAME;
        while (fscanf(file, "%63s", ip) == 1 && !(error = real(ip, service, hints, found))) found = &(*found)->ai_next;
        fclose(file);
        return error;
    }
"""


class Addresses(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.tablet, self.stolen = self.root.sponsor("tablet"), self.root.sponsor("stolen").key

    def serve_tablet(self, *peers):
        (self.tablet.dir / "config.toml").write_text(f"peers = {json.dumps(peers)}\n")
        shim = compiled(NAME_SERVER, self.home / "shim.so")
        self.tablet.serve(env={**os.environ, "LD_PRELOAD": shim, "HOSTS_IN": str(self.home)})

    def unmet(self):
        return {peer["address"]: peer for peer in self.tablet.api("GET", "/v1/status")[1]["unmet_peers"]}

    def test_a_host_alone_means_the_usual_port_everywhere(self):
        (self.root.dir / "config.toml").write_text('listen = " 127.0.61.1"\n')
        self.assertEqual(json.loads(self.root.start("--json", "serve").stdout.readline())["listen"], "127.0.61.1:7420")
        (self.home / "base.test").write_text("127.0.61.1")
        forms = "127.0.61.1", "127.0.61.1:7420 ", "Base.test"
        self.serve_tablet(*forms)
        self.assertTrue(comes_to_hold(lambda: not self.unmet()), self.unmet())
        for form in forms:
            self.assertEqual(self.tablet.ok("meet", form)["peer"], self.root.key)

    def test_a_slip_has_the_same_reason_everywhere(self):
        self.root.serve()
        slips = {f"tcp://{self.root.address}": "no slash", "127.1": "four numbers", "[fe80::2]:7420": "its interface"}
        self.serve_tablet(self.root.address, *slips)
        self.assertTrue(comes_to_hold(lambda: set(self.unmet()) == set(slips)))
        for slip, reason in slips.items():
            self.assertIn(reason, self.unmet()[slip]["reason"])
            self.assertIn(slip, self.tablet.run("status").stdout)
            self.assertEqual(self.tablet.api("POST", "/v1/meetings", {"address": slip})[0], 400)
            for done in self.tablet.run("meet", slip), self.tablet.run("serve", "--listen", slip):
                self.assertEqual(done.returncode, ERROR)
                self.assertIn(reason, done.stderr)

    def test_a_peer_that_is_away_or_of_another_network_shows_in_the_status(self):
        other = self.founder("other").serve()
        (self.home / "unknown.test").touch()
        reasons = {other.address: "proved no key", "127.0.61.2:1": "cannot reach", "unknown.test": "cannot find"}
        self.serve_tablet(*reasons)

        def is_told():
            return all(reason in self.unmet()[peer]["reason"] for peer, reason in reasons.items())

        self.assertTrue(comes_to_hold(is_told), self.unmet())
        self.assertEqual(len(self.tablet.api("GET", "/v1/peers")[1]["peers"]), len(reasons))

    def test_each_address_of_a_name_is_tried(self):
        port = int(self.root.serve("127.0.61.6:0").address.split(":")[1])
        # With its backlog full, this one neither takes a call nor refuses it.
        with socket.create_server(("127.0.61.3", port), backlog=0), socket.create_connection(("127.0.61.3", port)):
            self.founder("other").serve(f"127.0.61.5:{port}")
            (self.home / "base.test").write_text("127.0.61.3 127.0.61.4 127.0.61.5 127.0.61.6")
            self.serve_tablet()
            self.assertEqual(self.tablet.ok("meet", f"base.test:{port}")["outcome"], "complete")

    def test_a_silent_name_server_holds_up_no_revocation(self):
        base = f"base.test:{self.root.serve().address.split(':')[1]}"
        (self.home / "base.test").write_text("127.0.0.1")
        self.serve_tablet(*(f"away-{number}.test" for number in range(200)), base)
        self.assertTrue(comes_to_hold(lambda: base not in self.unmet()))
        (self.home / "base.test").unlink()
        self.root.ok("revoke", self.stolen, "--yes")
        self.assertTrue(comes_to_hold(lambda: self.tablet.standing(self.stolen) == "revoked"))

    def test_a_silent_name_server_shows_in_the_status(self):
        self.serve_tablet("away.test")
        self.assertTrue(comes_to_hold(lambda: "server does not answer" in " ".join(self.tablet.run("status").stdout.split())))

    def test_a_peer_whose_name_has_moved_is_followed(self):
        base = f"base.test:{self.root.serve('127.0.61.7:0').address.split(':')[1]}"
        (self.home / "base.test").write_text("127.0.61.8")
        self.serve_tablet(base)
        self.assertTrue(comes_to_hold(lambda: "127.0.61.8" in self.unmet()[base]["reason"]))
        (self.home / "base.test").write_text("127.0.61.7")
        self.assertTrue(comes_to_hold(lambda: not self.unmet()))


if __name__ == "__main__":
    unittest.main()
