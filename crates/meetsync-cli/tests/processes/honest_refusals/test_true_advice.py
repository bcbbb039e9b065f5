"""Commands and the manual name the true cause, and a cure that works."""

import http.server
import json
import re
import socketserver
import threading
import unittest
from pathlib import Path

from support import ERROR, ProcessTest

DOCS = Path(__file__).resolve().parents[5] / "docs"


class NoEndpoints(http.server.BaseHTTPRequestHandler):
    """Answers as a daemon does to a request that came with a later release."""

    def do_GET(self):
        body = json.dumps({"error": {"code": "no_such_endpoint", "message": "no endpoint has this method and path"}})
        self.wfile.write(f"HTTP/1.1 404 Not Found\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())


class Advice(ProcessTest):
    def test_a_daemon_of_an_earlier_release_is_named(self):
        root = self.founder()
        with socketserver.ThreadingUnixStreamServer(str(root.dir / "api.sock"), NoEndpoints) as daemon:
            threading.Thread(target=daemon.serve_forever, daemon=True).start()
            done = root.run("recipients", "north")
            daemon.shutdown()
        self.assertEqual(done.returncode, ERROR)
        self.assertIn("earlier release; stop it, and restart", done.stderr)

    def test_nicknames_for_a_whole_fleet(self):
        root = self.founder()
        tablet = root.sponsor("tablet")
        with open(root.dir / "names.toml", "a") as names:
            names.writelines(f'responder-{n} = "{n:064x}"\n' for n in range(40_000))
        root.ok("name", "newest", "ab" * 32)
        root.ok("revoke", "tablet", "--yes")
        self.assertEqual(root.standing(tablet.key), "revoked")

    def test_adding_a_subkey_to_a_roster(self):
        root = self.founder()
        root.sponsor("guest", "--role", "subkey")
        done = root.run("roster", "add", "north", "guest", "--new-team", "--even-if-stale")
        self.assertIn("That does not let guest", done.stderr)

    def test_the_manual_decides_by_no_roster(self):
        for page in "api.md", "bindings.md":
            [calls] = re.findall(r"(?i)decide whom to let in(.*?)\. ", (DOCS / page).read_text())
            self.assertNotIn("roster", calls)


if __name__ == "__main__":
    unittest.main()
