"""The project's builds, checks and tests, and which of them needs which."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from .scheduling import Job, Kind

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
# Every job tests this one build of the program.
PROGRAM = TARGET / "debug/meetsync"
EARLIER_PROGRAMS = {
    "MEETSYNC_PREVIOUS": str(TARGET / "earlier-releases/0.3.0/meetsync"),
    "MEETSYNC_0_2_0": str(TARGET / "earlier-releases/0.2.0/meetsync"),
}
PROCESS_TESTS = "crates/meetsync-cli/tests/processes"
TOOLS = "age ip python openssl java jna npm chromium ssh sshd cc dbus nft strace unshare btrfs"
# The Rust tests of these packages start real daemons.
REAL_TIME_PACKAGES = ("meetsync-cli", "meetsync-lab", "meetsync-ffi")
# The tests of these packages start the package's own program, which cargo may finish after them.
WITH_OWN_PROGRAM = ("meetsync-lab", "meetsync-sim")

BUILD, HAS_PROGRAM, INSTALL, BINDINGS, PREVIOUS = "build", "the program runs", "install tools", "build bindings", "build previous release"


def all_jobs() -> Iterator[Job]:
    build = "cargo test --workspace --locked --no-run --message-format json-render-diagnostics"
    yield Job(BUILD, build.split(), Kind.MAIN_BUILD, adds=jobs_for_artifact)
    # A missing tool fails only the jobs that need it, and each of those names it.
    yield Job(INSTALL, ["sh", "-c", f"scripts/require {TOOLS} || true"], Kind.PREPARATION)
    yield Job(PREVIOUS, ["scripts/build-previous-release"], Kind.PREPARATION)
    yield from checks_of_the_sources()
    yield from tests_of_the_bindings()
    yield from tests_of_the_program()
    yield Job("doc tests", "cargo test --workspace --locked --doc".split(), Kind.COMPUTATION, (BUILD,))
    yield Job("sshd", ["scripts/test-sshd"], Kind.REAL_TIME, (BUILD, INSTALL))


def checks_of_the_sources() -> Iterator[Job]:
    yield Job("rustfmt", "cargo fmt --all --check".split(), Kind.COMPUTATION)
    # A folder apart, so that clippy does not wait for the build's lock.
    clippy = f"cargo clippy --workspace --all-targets --locked --profile tool --target-dir {TARGET / 'clippy'} -- -D warnings"
    yield Job("clippy", clippy.split(), Kind.COMPUTATION)
    yield Job("lint", ["scripts/lint"], Kind.COMPUTATION, (INSTALL,))
    yield Job("planted bugs fit", ["scripts/plant-bugs", "--check"], Kind.COMPUTATION)
    yield Job("known issues are listed", ["scripts/list-known-issues", "--check"], Kind.COMPUTATION)
    for check in "check-dependencies", "check-least-rust", "check-docs", "check-public-api":
        yield Job(check, [f"scripts/{check}"], Kind.COMPUTATION)


def tests_of_the_bindings() -> Iterator[Job]:
    # The bindings' library is built with the features that an app gets, so it must not replace the one of Rust's tests.
    apart = {"CARGO_TARGET_DIR": str(TARGET / "for-apps")}
    yield Job(BINDINGS, ["scripts/bindings"], Kind.PREPARATION, environment=apart)
    built = apart | {"MEETSYNC_BINDINGS_ARE_BUILT": "yes"}
    for command in "test-bindings python", "test-bindings kotlin", "test-bluetooth", "test-wheel":
        yield Job(command, f"scripts/{command}".split(), Kind.REAL_TIME, (BINDINGS, INSTALL, HAS_PROGRAM), environment=built)


def tests_of_the_program() -> Iterator[Job]:
    ready = INSTALL, HAS_PROGRAM
    yield Job("list process tests", ["scripts/test-processes", "--list"], Kind.PREPARATION, ready, adds=process_test)
    yield Job("python client", ["scripts/test-python-client"], Kind.REAL_TIME, ready)
    yield Job("radio adapters", ["scripts/test-radios"], Kind.REAL_TIME, ready)
    yield Job("iroh example", ["scripts/test-iroh"], Kind.REAL_TIME, ready)
    yield Job("install browser tests", ["scripts/test-console", "--install"], Kind.PREPARATION, (INSTALL,))
    for file in sorted(Path("crates/meetsync-cli/tests/browser").glob("*.test.js")):
        command = ["scripts/test-console", "--installed", file.name]
        yield Job(f"browser {file.name}", command, Kind.REAL_TIME, ("install browser tests", HAS_PROGRAM))
    for file in sorted(Path("verification/checker/tests").rglob("test*.py")):
        command = [sys.executable, "-m", "unittest", ".".join(file.with_suffix("").parts)]
        yield Job(f"checker {file.stem}", command, Kind.REAL_TIME, ready)


def process_test(line: str) -> Iterator[Job]:
    name = line.strip()
    command = [str(TARGET / "processes/bin/python"), "-B", f"{PROCESS_TESTS}/run.py", "--exact", name]
    after = (PREVIOUS,) if name.partition(".")[0] in modules_with_previous_release() else ()
    yield Job(f"processes {name}", command, Kind.REAL_TIME, after, environment=EARLIER_PROGRAMS, if_skipped_prints=f"{name} ... skipped")


@cache
def modules_with_previous_release() -> set[str]:
    """Their tests are skipped if they start before those programs are built."""
    return {file.stem for file in Path(PROCESS_TESTS).rglob("test_*.py") if "from releases import" in file.read_text()}


def jobs_for_artifact(line: str) -> Iterator[Job]:
    """The jobs that can start once cargo has printed this message, while it goes on building."""
    artifact = json.loads(line)
    if not (executable := artifact.get("executable")):
        return
    if not artifact["profile"]["test"]:
        if Path(executable).resolve() == PROGRAM:
            yield Job(HAS_PROGRAM, [executable, "--version"], Kind.PREPARATION)
        elif (name := Path(executable).name) in WITH_OWN_PROGRAM:
            yield Job(f"{name} runs", [executable, "--help"], Kind.PREPARATION)
        return
    package = Path(artifact["manifest_path"]).parent
    is_real_time = package.name in REAL_TIME_PACKAGES
    own_program = (f"{package.name} runs",) if package.name in WITH_OWN_PROGRAM else ()
    for test in sorted(listed(executable) - listed(executable, "--ignored")):
        yield Job(
            f"{package.name} {artifact['target']['name']} {test}",
            [executable, "--exact", test],
            Kind.REAL_TIME if is_real_time else Kind.COMPUTATION,
            (HAS_PROGRAM, INSTALL, *own_program) if is_real_time else own_program,
            folder=package,
            must_print="test result: ok. 1 passed",
        )


def listed(executable: str, *options: str) -> set[str]:
    lines = subprocess.check_output([executable, "--list", "--format", "terse", *options], text=True).splitlines()
    return {line.removesuffix(": test") for line in lines}
