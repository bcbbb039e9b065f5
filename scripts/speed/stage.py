"""What a group of rows is measured with: a checkout, a folder and some cores.

Only a checkout's own lab can make stores that its program opens, so that lab plays scenarios and lays out devices.
"""

import json
import os
import runpy
import shlex
import subprocess
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from devices import Device, require

HOME = Path(__file__).resolve().parents[2]
COMPARE = runpy.run_path(str(HOME / "scripts/compare"))
WEEK, FULL_WORLD = 140_000, 3_000_000
# The least that has all 2,500 teams.
SMALL_WORLD = 100_000

# Each is a figure's name and its value.
Rows = Iterator[tuple[str, Any]]


def phone(number: int) -> str:
    """A device of a team of the usual size."""
    return f"d{4805 + 16 * number}"


def world(facts: int) -> dict[str, int]:
    return {"regions": 25, "teams": 2500, "team_size": 16, "facts": facts}


@dataclass(frozen=True)
class Subject:
    """What is measured."""

    checkout: Path
    facts: int
    # Decides the facts that are signed on top of the world.
    seed: int = 1
    # A line for the config.toml of each device that `lay_out` makes.
    setting: str | None = None


@dataclass
class Stage:
    checkout: Path
    facts: int
    seed: int
    setting: str | None
    # Is deleted afterwards, and serves as the lab's cache.
    work: Path
    # Keeps histories and logs.
    out: Path
    cores: list[int]
    cleanup: ExitStack

    @property
    def near(self) -> list[int]:
        """For the device that is measured."""
        return self.cores[:4]

    @property
    def far(self) -> list[int]:
        """For its peers."""
        return self.cores[4:] or self.cores

    def program(self, name: str = "meetsync") -> Path:
        return self.checkout / "target/release" / name

    def flash(self, flush_ms: int) -> dict[str, str]:
        """The environment that does what the lab's --fsync-ms does, which an older lab lacks."""
        library, source = self.work / "flash.so", HOME / "crates/meetsync-lab/src/processes/flash.c"
        require(not {" ", ":"} & set(str(library)), "a slow flash needs a cache with no space or colon in its path")
        if not library.exists():
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-pthread", source, "-o", library], check=True)
        return {"LD_PRELOAD": str(library), "MEETSYNC_LAB_FSYNC_MS": str(flush_ms)}

    def program_on_flash(self, flush_ms: int) -> Path:
        wrapper, settings = self.work / "meetsync", [f"{name}={value}" for name, value in self.flash(flush_ms).items()]
        wrapper.write_text(f'#!/bin/sh\nexec env {shlex.join([*settings, str(self.program())])} "$@"\n')
        wrapper.chmod(0o700)
        return wrapper

    def lab(self, *arguments: object, lab: Path | None = None, program: Path | None = None) -> str:
        """Returns what it printed. Violations are left for the caller to read from the history."""
        command = [lab or self.program("meetsync-lab"), *arguments, "--cache", self.work, "--meetsync", program or self.program()]
        done = subprocess.run([*map(str, command)], capture_output=True, text=True)
        require(done.returncode in (0, 1), done.stderr.strip().rpartition("\n")[2])
        return done.stdout

    def bench(self, *arguments: object, lab: Path | None = None, program: Path | None = None) -> dict[str, dict[str, float | None]]:
        """A benchmark's table, by row and column."""
        text = self.lab("bench", *arguments, "--facts", self.facts, "--seed", self.seed, "--out", self.out, lab=lab, program=program)
        # The last column has the lab's own targets.
        head, *rows = ([cell.strip() for cell in line.split("|")[1:-2]] for line in text.splitlines() if line.startswith("| "))
        figures = {row[0]: [None if cell == "-" else float(cell.replace(",", "")) for cell in row[1:]] for row in rows}
        return {name: dict(zip(head[1:], row, strict=True)) for name, row in figures.items()}

    def costs(self, *arguments: str) -> dict[str, float | None]:
        """That benchmark's table has one column."""
        return {name: figure for name, row in self.bench("costs", *arguments).items() for figure in row.values()}

    def scenario(self, folder: Path, lines: list[Any]) -> Path:
        folder.mkdir(parents=True, exist_ok=True)
        lines = [lines[0] | {"seed": self.seed, "world": world(self.facts)}, *lines[1:]]
        (folder / "scenario.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        return folder / "scenario.jsonl"

    def lay_out(self, nodes: list[str], ahead: int = 0, age_days: int = 0) -> list[Device]:
        """Stopped devices that hold the world. The first is so many facts ahead. The caller then keeps off `near`."""
        churn = {"do": "churn", "count": ahead, "to": nodes[:1], "age_days": age_days, "at": 0}
        meeting = {"do": "meet", "a": nodes[0], "b": nodes[1], "seconds": 3, "at": 1}
        header = {"scenario": "speed", "nodes": nodes}
        file, hosts = self.scenario(self.out, [header, churn, meeting] if ahead else [header, meeting]), self.out / "hosts"
        hosts.write_text("127.0.0.1:0\n")
        # With no --start it only gets ready.
        self.lab("fleet", "play", file, "--hosts", hosts, "--index", 0, "--out", self.out)
        (part,) = self.work.glob("part-*")
        devices = [Device(self.program(), part / "devices" / name) for name in nodes]
        for device in devices:
            self.cleanup.callback(device.stop)
            if self.setting:
                config = device.folder / "config.toml"
                config.write_text(f"{self.setting}\n{config.read_text()}")
        os.sched_setaffinity(0, self.far)
        return devices


def latest_facts(source: Device, count: int) -> Iterator[str]:
    """The bytes of those that a device is ahead by, each after the facts that it names."""
    return (source.ask(f"facts/{id}")["bytes"] for id in deque(source.arrivals(0), count))
