"""One queue of commands, which starts the longest first and never repeats one."""

import enum
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path


class Kind(enum.Enum):
    """How a job shares the processor. Each value is the job's niceness."""

    # A test of real processes. It has real deadlines and mostly waits, so it gets a core whenever it wants one.
    REAL_TIME = 0
    # The build that nearly all tests wait for.
    MAIN_BUILD = 1
    # Another build or an installation that some jobs wait for.
    PREPARATION = 8
    # A test on a virtual clock, or a check of the sources. It takes the cores that are left.
    COMPUTATION = 12


@dataclass
class Job:
    name: str
    command: list[str]
    kind: Kind
    # The names of the jobs that must have passed first.
    after: tuple[str, ...] = ()
    folder: Path | None = None
    environment: dict[str, str] = field(default_factory=dict)
    # Without this text in its output the job has failed, since it cannot have run its test.
    must_print: str = ""
    # With this text in its output the job has not failed, but its test has not run either.
    if_skipped_prints: str | None = None
    # Gives the jobs that one line of the standard output adds. Such output is not kept.
    adds: Callable[[str], Iterable["Job"]] | None = None


@dataclass
class Result:
    job: Job
    has_passed: bool
    began: float
    seconds: float
    processor_seconds: float
    output: str

    @property
    def was_skipped(self) -> bool:
        return self.has_passed and self.job.if_skipped_prints is not None and self.job.if_skipped_prints in self.output


class Queue:
    def __init__(self, usual_seconds: dict[str, float], report: Callable[[Result], None]) -> None:
        cores = os.cpu_count() or 1
        self.places = {
            Kind.REAL_TIME: max(4, cores * 3 // 4),
            Kind.MAIN_BUILD: 1,
            Kind.PREPARATION: max(2, cores // 2),
            Kind.COMPUTATION: cores,
        }
        self.usual_seconds, self.report = usual_seconds, report
        self.waiting: list[Job] = []
        self.results: dict[str, Result] = {}
        self.running = 0
        self.process_groups: set[int] = set()
        self.changed = threading.Condition()
        self.began = time.monotonic()

    def add(self, jobs: Iterable[Job]) -> None:
        added = list(jobs)
        with self.changed:
            self.waiting += added
            self.changed.notify()

    def run(self) -> None:
        """Returns when nothing more can start. The jobs that then still wait needed one that has failed."""
        with self.changed:
            try:
                while self.start_what_can_start():
                    self.changed.wait()
            finally:
                for group in self.process_groups:
                    os.killpg(group, signal.SIGTERM)

    def start_what_can_start(self) -> bool:
        """Returns whether any job is running."""
        left = []
        for job in sorted(self.waiting, key=lambda job: -self.usual_seconds.get(job.name, 0)):
            if self.places[job.kind] and all(name in self.results and self.results[name].has_passed for name in job.after):
                self.places[job.kind] -= 1
                self.running += 1
                threading.Thread(target=self.finish, args=(job,), daemon=True).start()
            else:
                left.append(job)
        self.waiting = left
        return self.running > 0

    def finish(self, job: Job) -> None:
        began = time.monotonic()
        try:
            has_passed, processor_seconds, output = self.execute(job)
        except Exception as error:
            has_passed, processor_seconds, output = False, 0, f"{job.command}: {error!r}"
        result = Result(job, has_passed, began - self.began, time.monotonic() - began, processor_seconds, output)
        with self.changed:
            self.results[job.name] = result
            self.places[job.kind] += 1
            self.running -= 1
            self.changed.notify()
            self.report(result)

    def execute(self, job: Job) -> tuple[bool, float, str]:
        # A file and not a pipe, which a daemon that a test has left behind would keep open.
        with tempfile.TemporaryFile("w+", errors="replace") as log:
            process = subprocess.Popen(
                ["nice", "-n", str(job.kind.value), *job.command],
                cwd=job.folder,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE if job.adds else log,
                stderr=log,
                text=True,
                process_group=0,
            )
            with self.changed:
                self.process_groups.add(process.pid)
            try:
                if job.adds and process.stdout:
                    for line in process.stdout:
                        self.add(job.adds(line))
                _, status, usage = os.wait4(process.pid, 0)
            finally:
                with self.changed:
                    self.process_groups.remove(process.pid)
            process.returncode = os.waitstatus_to_exitcode(status)
            log.seek(0)
            output = log.read()
        return process.returncode == 0 and job.must_print in output, usage.ru_utime + usage.ru_stime, output
