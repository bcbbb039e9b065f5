"""The history file, and the API client that writes to it. README.md describes the format."""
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

LONG_HEX = re.compile(r"[0-9a-f]{64,}")


def abridge(match):
    """Keys, ids and digests keep their first 16 digits, and so their order. Longer bytes become a fingerprint."""
    text = match.group()
    return text[:16] if len(text) == 64 else "#" + hashlib.sha256(text.encode()).hexdigest()[:16]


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


class Api:
    """The local API of one run of one daemon."""

    def __init__(self, recorder, run, folder):
        self.recorder, self.run, self.folder = recorder, run, folder
        self.changed = threading.Condition()
        self.in_flight = 0
        self.closed = False

    def get(self, op, **args):
        path = f"facts/{args['id']}" if op == "fact" else f"{op}?{urlencode(args)}".rstrip("?")
        return self.call(op, args, "GET", path)

    def post(self, op, **args):
        body = json.dumps(args).encode() if args else None
        return self.call(op, args, "POST", op, body)

    def add_file(self, facts):
        return self.call("facts", {"facts": facts}, "POST", "facts", fact_file(facts), "application/octet-stream")

    def close(self):
        """Waits out the calls in flight, so that none is booked to this run and answered by the next."""
        with self.changed:
            self.closed = True
            self.changed.wait_for(lambda: self.in_flight == 0)

    def call(self, op, args, *request):
        with self.changed:
            if self.closed:
                raise NoAnswer("down")
            self.in_flight += 1
        number = next(self.recorder.numbers)
        try:
            self.recorder.write("request", n=number, run=self.run, op=op, args=args)
            body = self.exchange(*request)
        except (OSError, http.client.HTTPException) as error:
            self.recorder.write("reply", n=number, body=None)
            raise NoAnswer("down") from error
        finally:
            with self.changed:
                self.in_flight -= 1
                self.changed.notify_all()
        code = body.get("error", {}).get("code")
        circumstances = {"free": shutil.disk_usage(self.folder.parent).free} if code == "failed" else {}
        self.recorder.write("reply", n=number, body=body, **circumstances)
        if code:
            raise NoAnswer(code)
        return body

    def exchange(self, method, path, body=None, content_type="application/json"):
        connection = http.client.HTTPConnection("meetsync")
        with socket.socket(socket.AF_UNIX) as connection.sock:
            connection.sock.connect(str(self.folder / "api.sock"))
            connection.request(method, f"/v1/{path}", body, {"Content-Type": content_type})
            return json.loads(connection.getresponse().read())
