"""What the main calls cost through the Python bindings, the local API and the commands."""

import base64
import importlib
import json
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import islice
from statistics import median
from typing import Any

from costs import questions
from devices import Device, on_cores, require
from revocations import is_revoked, revoke, victims
from stage import SMALL_WORLD, Rows, Stage, phone, world

COMMANDS, REVOCATIONS = 200, 30
# A key, a team, and whether the key may act for the team.
Question = tuple[str, str, bool]


def median_ms(call: Callable[..., object], cases: Iterable[tuple[Any, ...]]) -> float:
    samples = []
    for case in cases:
        began = time.perf_counter()
        call(*case)
        samples.append((time.perf_counter() - began) * 1e3)
    return median(samples)


def about_every_team(stage: Stage, device: Device) -> list[Question]:
    """A member of each team, and a member of the team before it."""
    size, chance = world(stage.facts), random.Random(stage.seed)
    teams = [f"r{number % size['regions']}/t{number}" for number in range(size["teams"])]
    members = [chance.choice(device.ask(f"team?team={team}")["roster"]["members"]) for team in teams]
    asked = [(members[at - back], team, back == 0) for at, team in enumerate(teams) for back in (0, 1)]
    return chance.sample(asked, len(asked))


def meet_over_tcp(bindings: Any, app: Any, peer: Device) -> None:
    def listen() -> None:
        with suppress(OSError):
            while data := link.recv(65536):
                meeting.receive(data)
        meeting.link_closed()

    host, port = peer.address.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as link, ThreadPoolExecutor(1) as pool:
        meeting = app.meet(bindings.Side.DIALER, 65536)
        pool.submit(listen)
        while packet := meeting.next_packet():
            link.sendall(packet)
        link.shutdown(socket.SHUT_WR)
    meeting.finish()


def seed_of(device: Device) -> bytes:
    """Release 0.2.0 wrote it in hex. Later ones write an OpenSSH key, in which the seed has a fixed place."""
    text = (device.folder / "secret.key").read_text()
    return base64.b64decode(text.split("-----")[2])[161:193] if text.startswith("-----") else bytes.fromhex(text.split()[0])


def from_python(stage: Stage, stopped: Device, peer: Device, asked: list[Question]) -> float:
    """An app opens the store of a stopped daemon. Returns the median ms of the second pass over the questions."""
    sys.path.insert(0, str(stage.checkout / "target/bindings/python"))
    bindings = importlib.import_module("meetsync")
    signer = bindings.Signer.from_seed(seed_of(stopped))
    app = bindings.Device.open(str(stopped.folder / "store"), signer, (stopped.folder / "credentials").read_bytes())
    stage.cleanup.callback(app.shut_down)
    meet_over_tcp(bindings, app, peer)

    def ask(key: str, team: str, is_allowed: bool) -> None:
        require(app.is_allowed(key, team) == is_allowed, "a wrong answer from the bindings")

    median_ms(ask, asked)
    return median_ms(ask, asked)


def calls(stage: Stage) -> Rows:
    """The commands and the API are those of a region's coordinator whose daemon runs."""
    admin, peer, app = stage.lay_out(["c1", phone(1), phone(0)])
    admin.start(stage.near).meet(peer.start(stage.far))
    asked = about_every_team(stage, peer)
    admin.settle()

    def command(*arguments: str) -> Any:
        return json.loads(subprocess.run([admin.program, *arguments, "--json", "--dir", admin.folder], stdout=subprocess.PIPE).stdout)

    def check(key: str, team: str, is_allowed: bool) -> None:
        require(command("check", key, "--team", team)["answer"] == ("allowed" if is_allowed else "denied"), "a wrong `check`")

    with on_cores(stage.near):
        yield "check.ms", median_ms(check, asked[:COMMANDS])
        yield "question.python-us", from_python(stage, app, peer, asked) * 1e3
    keys = list(islice(victims(admin, "r1"), REVOCATIONS))
    yield "revoke.ms", median_ms(revoke, [(admin, key) for key in keys])
    require(all(is_revoked(admin, key) for key in keys), "a key is not revoked")


def in_a_small_store(stage: Stage) -> Rows:
    small = replace(stage, facts=SMALL_WORLD)
    for measure in (questions, calls):
        yield from ((f"small-{name}", value) for name, value in measure(small))
