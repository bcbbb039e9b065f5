"""Measures a checkout of meetsync, back to 0.1.0, against the targets for speed, and writes the page of results.

    python3 scripts/speed prepare CHECKOUT    build it and its worlds. Also do this checkout, whose lab supplies links
    python3 scripts/speed measure CHECKOUT    print each figure, with its target in brackets
    python3 scripts/speed meetings            the same for meetings on the standard link, between any two programs
    python3 scripts/speed time FILE...        print where the time went in runs of the row `late`, from their late.jsonl
    python3 scripts/speed page                write bench/results/README.md and its plots from the data there

Measuring needs Linux and `cc`, and the page needs matplotlib. A wrong answer gives exit code 1, and a missed target does
not. Worlds are kept in the checkout's target/compare/cache, or where MEETSYNC_LAB_CACHE says.
"""

import argparse
import platform
import random
import resource
import signal
import subprocess
import sys
from pathlib import Path

import meetings
import phases
from measure import ROUNDS, Record, measure, measure_meetings, prepare
from stage import FULL_WORLD, HOME, SMALL_WORLD, Subject


def absolute(path: str) -> Path:
    return Path(path).resolve()


def arguments() -> argparse.ArgumentParser:
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    steps = parser.add_subparsers(dest="step", required=True)
    listed = "\n  ".join(["rounds and their groups:", *(f"{name}: {' '.join(groups)}" for name, groups in ROUNDS.items())])
    measuring = steps.add_parser("measure", epilog=listed, formatter_class=raw)
    meeting = steps.add_parser("meetings", epilog="rows:\n  " + "\n  ".join(meetings.ROWS), formatter_class=raw)
    preparing = steps.add_parser("prepare")
    for step in (preparing, measuring):
        step.add_argument("checkout", type=absolute)
    for step in (preparing, measuring, meeting):
        step.add_argument("--facts", type=int, default=FULL_WORLD, metavar="N", help="the targets are for %(default)s")
    names = [*ROUNDS, *(name for groups in ROUNDS.values() for name in groups)]
    measuring.add_argument("--only", nargs="+", choices=names, default=list(ROUNDS), metavar="NAME", help="rounds or groups")
    measuring.add_argument("--setting", metavar="LINE", help="for config.toml, in the groups that play no scenario")
    built = HOME / "target/release"
    meeting.add_argument("--dialer", type=absolute, default=built / "meetsync", metavar="PROGRAM", help="default: this checkout's")
    meeting.add_argument("--listener", type=absolute, metavar="PROGRAM", help="default: the dialers' program")
    meeting.add_argument("--lab", type=absolute, default=built / "meetsync-lab", metavar="PROGRAM", help="default: this checkout's")
    meeting.add_argument("--quick", action="store_true", help="fewer meetings: under a minute for one row on 4 cores")
    meeting.add_argument("--meetings", type=int, metavar="N", help="in each row, instead")
    rows = meeting.add_mutually_exclusive_group()
    rows.add_argument("--only", nargs="+", choices=list(meetings.ROWS), default=meetings.USUAL, metavar="ROW")
    rows.add_argument("--worlds", action="store_true", help="only make the worlds that the programs need")
    for step in (measuring, meeting):
        step.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="decides all new facts; default: a new one")
        step.add_argument("--record", type=Path, metavar="FILE", help="add a line for each group, as in bench/results/runs.jsonl")
        step.add_argument("--commit", help="what the record calls the program; `measure` asks git otherwise")
        step.add_argument("--variant", metavar="WORDS", help="what the record calls a special build or setting")
        step.add_argument("--machine", default=platform.node(), metavar="NAME", help="what the record calls this machine")
    timing = steps.add_parser("time")
    timing.add_argument("files", nargs="+", type=Path, metavar="FILE", help="a run leaves one in target/compare/speed/late")
    steps.add_parser("page")
    return parser


def labels(given: argparse.Namespace, commit: str | None) -> Record:
    return {"commit": commit, "machine": given.machine} | ({"variant": given.variant} if given.variant else {})


def main() -> bool:
    parser = arguments()
    given = parser.parse_args()
    if given.step == "page":
        # Only this step needs matplotlib.
        import page

        page.write()
        return True
    if given.step == "time":
        print(phases.table(given.files))
        return True
    if given.facts < SMALL_WORLD:
        parser.error(f"--facts must be at least {SMALL_WORLD}")
    # A crowd takes many descriptors, and a group that is told to stop must still stop its devices.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    if given.step == "prepare":
        return prepare(given.checkout, given.facts)
    if given.step == "meetings":
        programs = [given.lab, given.dialer, given.listener or given.dialer]
        if missing := next((program for program in programs if not program.exists()), None):
            parser.error(f"there is no {missing}; run `cargo build --release -p meetsync-cli -p meetsync-lab`")
        setting = meetings.Setting(given.lab, given.dialer, programs[2], given.seed, given.quick, given.meetings)
        return measure_meetings(setting, given.facts, [] if given.worlds else given.only, labels(given, given.commit), given.record)
    if not (given.checkout / "target/release/meetsync-lab").exists():
        parser.error(f"{given.checkout} is not built; run `prepare` on it first")
    commit = given.commit or subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=given.checkout, text=True)
    subject = Subject(given.checkout, given.facts, given.seed, given.setting)
    return measure(subject, given.only, labels(given, commit[:8]), given.record)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
