"""The history file, and the API client that writes to it. README.md describes the format."""
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import re
import shutil
import socket
import threading
import time
from urllib.parse import urlencode

from .notices import with_revocation_spelt_out

LONG_HEX = re.compile(r"[0-9a-f]{64,}")
# A reply says how much room the disk had, if that was less than this.
AMPLE_BYTES = 64 << 20
ROSTER_EDIT = 9


def abridge(match):
    """Keys, ids and digests keep their first 16 digits, and so their order. Longer bytes become a fingerprint and a length."""
    text = match.group()
    return text[:16] if len(text) == 64 else f"#{hashlib.sha256(text.encode()).hexdigest()[:16]}:{len(text) // 2}"


class Recorder:
    """Appends events to a file of this process's own, unbuffered, so that a kill loses none."""

    def __init__(self, folder, name):
        folder.mkdir(parents=True, exist_ok=True)
        self.name = f"{name}-{time.time_ns() // 1000:x}"
        self.file = os.open(folder / f"{self.name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self.origin = time.time() - time.monotonic()
        self.numbers = itertools.count()

    def now(self):
        """The time of day, but never stepped while this process lives."""
        return self.origin + time.monotonic()

    def write(self, event, **fields):
        line = json.dumps({"event": event, "t": round(self.now(), 6), **fields}, separators=(",", ":"))
        os.write(self.file, (LONG_HEX.sub(abridge, line) + "\n").encode())


class NoAnswer(Exception):
    """The request got an error or no reply. That is on record, and the client moves on."""

    def __init__(self, code):
        super().__init__(code)
        self.code = code


def fact_file(facts):
    return b"".join((len(fact) // 2).to_bytes(4, "little") + bytes.fromhex(fact) for fact in facts)


def with_edit_spelt_out(view):
    """The API gives a roster edit as bytes, of which the history would keep only a fingerprint."""
    if view.get("body", {}).get("number") == ROSTER_EDIT:
        team, rest = bytes.fromhex(view["body"]["bytes"]).split(b"\0", 1)
        edit, rest = {"team": team.decode(), "version": int.from_bytes(rest[:8], "big"), "added": [], "dropped": []}, rest[8:]
        while rest:
            edit["added" if rest[0] else "dropped"].append(rest[1:33].hex())
            rest = rest[65 if rest[0] == 2 else 33:]
        view["body"]["edit"] = edit
    return view


class Api:
    """The local API of one run of one daemon."""

    def __init__(self, recorder, run, folder):
        self.recorder, self.run, self.folder = recorder, run, folder
        self.changed = threading.Condition()
        self.in_flight = 0
        self.closed = False

    def get(self, op, **args):
        if op == "fact":
            return self.call(op, args, lambda: with_revocation_spelt_out(with_edit_spelt_out(self.exchange("GET", f"facts/{args['id']}"))))
        return self.call(op, args, lambda: self.exchange("GET", f"{op}?{urlencode(args)}".rstrip("?")))

    def post(self, op, **args):
        body = json.dumps(args).encode() if args else None
        return self.call(op, args, lambda: self.exchange("POST", op, body))

    def add_file(self, facts):
        return self.call("facts", {"facts": facts}, lambda: self.exchange("POST", "facts", fact_file(facts), "application/octet-stream"))

    def free_bytes(self):
        return shutil.disk_usage(self.folder.parent).free

    def close(self):
        """Waits out the calls in flight, so that none is booked to this run and answered by the next."""
        with self.changed:
            self.closed = True
            self.changed.wait_for(lambda: self.in_flight == 0)

    def call(self, op, args, perform):
        """Records what `perform` does as one request and its reply."""
        free = self.free_bytes()
        with self.changed:
            if self.closed:
                raise NoAnswer("down")
            self.in_flight += 1
        number = next(self.recorder.numbers)
        try:
            self.recorder.write("request", n=number, run=self.run, op=op, args=args)
            body = perform()
        except (OSError, http.client.HTTPException) as error:
            self.recorder.write("reply", n=number, body=None)
            raise NoAnswer("down") from error
        finally:
            with self.changed:
                self.in_flight -= 1
                self.changed.notify_all()
        code = body.get("error", {}).get("code")
        free = min(free, self.free_bytes())
        self.recorder.write("reply", n=number, body=body, **({"free": free} if free < AMPLE_BYTES else {}))
        if code:
            raise NoAnswer(code)
        return body

    def exchange(self, *request):
        with self.response(*request) as (response, _):
            return json.loads(response.read())

    @contextlib.contextmanager
    def response(self, method, path, body=None, content_type="application/json"):
        connection = http.client.HTTPConnection("meetsync")
        with socket.socket(socket.AF_UNIX) as line:
            connection.sock = line
            line.connect(str(self.folder / "api.sock"))
            connection.request(method, f"/v1/{path}", body, {"Content-Type": content_type})
            with connection.getresponse() as response:
                yield response, line
