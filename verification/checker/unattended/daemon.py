"""One daemon on a small disk of its own, the faults that it can suffer, and the record of all that it is asked."""
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from .facts import ID_DIGITS, fact_id

Json = dict[str, Any]
PERIOD, PATIENCE, DISK_MB = 45, 70, 110
FIRST_PORT, FIRST_GROUP = 7000, 3000


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True)


def prepare_network() -> None:
    """Brings up this namespace's loopback, with two sets of daemons whose packets are dropped."""
    run(*"ip link set lo up".split())
    run("nft", "table ip f { set ports { type inet_service; }; set groups { type gid; }; chain o { type filter hook output priority 0;"
        " tcp dport @ports drop; tcp sport @ports drop; meta skgid @groups drop; }; }")


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder, self.file, self.lock = folder, (folder / "record.jsonl").open("w"), threading.Lock()
        self.facts, self.daemons = set[str](), list[Daemon]()

    def note(self, event: str, **fields: object) -> None:
        with self.lock:
            print(json.dumps({"e": event, "t": time.time(), **fields}), file=self.file)

    def learn(self, fact: str) -> str:
        if (id := fact_id(bytes.fromhex(fact))) not in self.facts:
            self.facts.add(id)
            self.note("fact", id=id, bytes=fact)
        return id


class Daemon:
    def __init__(self, record: Record, name: str, program: Path, is_old: bool, keep: str = "", is_phone: bool = False) -> None:
        self.record, self.name, self.program, self.is_old, self.keep, self.is_phone = record, name, program, is_old, keep, is_phone
        self.number, self.disk, self.backup = len(record.daemons), record.folder / "disks" / name, record.folder / "backups" / name
        self.folder, self.address = self.disk / "d", f"127.0.0.1:{FIRST_PORT + self.number}"
        self.key = self.invitation = ""
        self.process: subprocess.Popen[str] | None = None
        self.run, self.listed_run, self.cursor, self.meetings = 0, 0, 0, set[str]()
        self.is_up, self.is_cut, self.suffering, self.listing = False, False, threading.Lock(), threading.Lock()
        self.peers = list[Daemon]()
        self.disk.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "tmpfs", self.disk)
        record.daemons.append(self)

    def note(self, event: str, **fields: object) -> None:
        self.record.note(event, **{"n": self.name, "run": self.run, **fields})

    def command(self, *words: str) -> Json:
        return json.loads(subprocess.check_output([self.program, "--dir", self.folder, "--json", *words], stdin=subprocess.DEVNULL))

    def found(self) -> bytes:
        made = self.command("found")
        self.key, self.invitation = made["key"], self.command("invite")["invitation"]
        self.configure()
        return bytes.fromhex(made["network"])

    def join(self, sponsor: "Daemon", role: str, scope: str) -> None:
        asked = self.command("join", sponsor.invitation, *["--keep", self.keep] * bool(self.keep))
        self.command("accept", sponsor.post("enrollments", consent=asked["consent"], role=role, scope=scope, even_if_stale=True)["welcome"])
        self.key, self.invitation = asked["key"], self.command("invite")["invitation"]
        self.configure()
        for _ in range(2):
            self.post("meetings", address=sponsor.address)

    def configure(self) -> None:
        self.stop(signal.SIGTERM)
        settings = {"listen": self.address, "find_peers": False, "stale_after": f"{PERIOD}s", "meet_every": "6s", "idle_timeout": "8s",
                    "bulletin_every": "20s", "verify_threads": 1, "peers": [peer.address for peer in self.peers],
                    "keep": [self.keep] * bool(self.keep)}
        if self.is_phone:
            settings["never_restored"] = str(self.disk / "own")
        # With a ballast, a device does not notice a disk that is full for seconds. Release 0.2.0 has none.
        if self.number % 4 and not self.is_old:
            settings["disk_ballast_bytes"] = 0
        (self.folder / "config.toml").write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
        self.start()

    def start(self) -> None:
        self.run += 1
        self.note("start", key=self.key, keep=self.keep, is_phone=self.is_phone, is_old=self.is_old)
        with (self.record.folder / f"{self.name}.log").open("a") as log:
            self.process = subprocess.Popen([self.program, "--dir", self.folder, "--json", "--log", "warn", "serve"], text=True,
                                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log, group=FIRST_GROUP + self.number)
        assert self.process.stdout
        with self.process.stdout as output:
            greeting = output.readline()
        self.is_up = '"socket"' in greeting
        if not self.is_up:
            self.note("no start", said=greeting, exit=self.process.wait())
            self.process = None

    def stop(self, how: signal.Signals) -> None:
        process, self.process, self.is_up = self.process, None, False
        if not process:
            return
        if process.poll() is not None:
            self.note("died", exit=process.returncode)
        process.send_signal(how)
        process.send_signal(signal.SIGCONT)
        try:
            self.note("stopped", how=int(how), exit=process.wait(PATIENCE))
        except subprocess.TimeoutExpired:
            self.note("hung")
            process.kill()
            process.wait()

    def http(self, method: str, path: str, args: Json) -> Json:
        link = http.client.HTTPConnection("meetsync")
        with socket.socket(socket.AF_UNIX) as link.sock:
            try:
                link.sock.settimeout(PATIENCE)
                link.sock.connect(str(self.folder / "api.sock"))
                query, body = (f"?{urlencode(args)}", None) if method == "GET" else ("", json.dumps(args) if args else None)
                link.request(method, f"/v1/{path}{query}", body, {"Content-Type": "application/json"})
                return json.loads(link.getresponse().read())
            except (OSError, http.client.HTTPException) as error:
                return {"error": {"code": "no reply", "message": repr(error)}}

    def call(self, method: str, path: str, args: Json, **context: object) -> Json:
        run, began = self.run, time.time()
        shown = reply = self.http(method, path, args)
        if "bytes" in reply and "id" in reply:
            shown = {"id": reply["id"], "hash": self.record.learn(reply["bytes"])}
        if path == "facts":
            args = {"ids": [self.record.learn(fact)[:ID_DIGITS] for fact in args["facts"]]}
        self.note("call", run=run, last_run=self.run, t0=began, path=path, args=args, reply=shown, **context)
        return reply

    def post(self, path: str, **args: object) -> Json:
        return self.call("POST", path, args)

    def list_news(self) -> bool:
        """Records the meetings that have ended, and after them the facts that have arrived."""
        with self.listing:
            run, asked = self.run, time.time()
            meetings = {json.dumps(each): each for each in self.http("GET", "meetings", {}).get("meetings", [])}
            if run == self.run:
                for name in meetings.keys() - self.meetings:
                    self.note("meeting", run=run, t0=asked, ended=meetings[name]["ended"], report=meetings[name]["report"])
                self.meetings = set(meetings) or self.meetings
            began, ids, is_whole = time.time(), list[str](), run != self.listed_run
            page: Json = {"next": 0 if is_whole else self.cursor, "ids": [None]}
            while page["ids"]:
                if "error" in (page := self.http("GET", "arrivals", {"after": page["next"], "limit": 20000})) or run != self.run:
                    self.listed_run = 0
                    return False
                ids += page["ids"]
            self.listed_run, self.cursor = run, page["next"]
            self.note("arrivals", run=run, t0=began, is_whole=is_whole, ids=[id[:ID_DIGITS] for id in ids])
            for id in [id for id in ids if id not in self.record.facts] + random.sample(ids, min(len(ids), 1)):
                self.call("GET", f"facts/{id}", {})
            return True

    def cut(self, is_cut: bool) -> None:
        verb, self.is_cut = "add" if is_cut else "delete", is_cut
        run("nft", f"{verb} element ip f ports {{ {FIRST_PORT + self.number} }}; {verb} element ip f groups {{ {FIRST_GROUP + self.number} }}")

    def fill(self, leave: int) -> None:
        with contextlib.suppress(OSError), (self.disk / "filler").open("ab") as filler:
            os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(self.disk).free - leave))

    def ballast_bytes(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return sum(file.stat().st_size for file in (self.folder / "store").glob("ballast-*"))
        return 0

    def free(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)

    def back_up(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        self.backup.mkdir(parents=True)
        run("cp", "-a", "--sparse=always", *self.folder.glob("store*"), self.backup)

    def lose(self, parts: list[str], is_restored: bool) -> None:
        for part in parts:
            shutil.rmtree(self.folder / part)
            if is_restored:
                run("cp", "-a", "--sparse=never", self.backup / part, self.folder / part)


def relay(peer: Daemon, cut_after: int) -> str:
    """The address of a link to `peer` that carries one call, and breaks after so many bytes in either direction."""
    door = socket.create_server(("127.0.0.1", 0))
    door.settimeout(PATIENCE)

    def pump(source: socket.socket, sink: socket.socket, left: int) -> None:
        with contextlib.suppress(OSError):
            source.settimeout(PATIENCE)
            while left and (data := source.recv(min(left, 8192))):
                sink.sendall(data)
                left -= len(data)
            sink.shutdown(socket.SHUT_WR if left else socket.SHUT_RDWR)

    def carry() -> None:
        with contextlib.suppress(OSError), door, door.accept()[0] as near, socket.create_connection(("127.0.0.1", FIRST_PORT + peer.number), 5) as far:
            (back := threading.Thread(target=pump, args=(far, near, cut_after), daemon=True)).start()
            pump(near, far, cut_after)
            back.join()

    address = f"127.0.0.1:{door.getsockname()[1]}"
    threading.Thread(target=carry, daemon=True).start()
    return address
