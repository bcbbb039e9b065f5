"""Measures a checkout of meetsync, back to 0.1.0, against the targets for speed, and writes the page of results.

    python3 scripts/speed prepare CHECKOUT    build it and its worlds. Also do this checkout, whose lab supplies links
    python3 scripts/speed measure CHECKOUT    print each figure, with its target in brackets
    python3 scripts/speed page                write bench/results/README.md and its plots from the data there

Measuring needs Linux and `cc`, and the page needs matplotlib. A wrong answer gives exit code 1, and a missed target does
not. Worlds are kept in the checkout's target/compare/cache, or where MEETSYNC_LAB_CACHE says.
"""

import argparse
import platform
import resource
import signal
import subprocess
import sys
from pathlib import Path

from measure import ROUNDS, measure, prepare
from stage import FULL_WORLD, SMALL_WORLD


def arguments() -> argparse.ArgumentParser:
    raw = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    steps = parser.add_subparsers(dest="step", required=True)
    listed = "\n  ".join(["rounds and their groups:", *(f"{name}: {' '.join(groups)}" for name, groups in ROUNDS.items())])
    measuring = steps.add_parser("measure", epilog=listed, formatter_class=raw)
    for step in (steps.add_parser("prepare"), measuring):
        step.add_argument("checkout", type=lambda path: Path(path).resolve())
        step.add_argument("--facts", type=int, default=FULL_WORLD, metavar="N", help="the targets are for %(default)s")
    names = [*ROUNDS, *(name for groups in ROUNDS.values() for name in groups)]
    measuring.add_argument("--only", nargs="+", choices=names, default=list(ROUNDS), metavar="NAME", help="rounds or groups")
    measuring.add_argument("--record", type=Path, metavar="FILE", help="add a line for each group, as in bench/results/runs.jsonl")
    measuring.add_argument("--commit", help="for a checkout that has no .git")
    measuring.add_argument("--machine", default=platform.node(), metavar="NAME", help="what the record calls this machine")
    steps.add_parser("page")
    return parser


def main() -> bool:
    parser = arguments()
    given = parser.parse_args()
    if given.step == "page":
        # Only this step needs matplotlib.
        import page

        page.write()
        return True
    if given.facts < SMALL_WORLD:
        parser.error(f"--facts must be at least {SMALL_WORLD}")
    # A crowd takes many descriptors, and a group that is told to stop must still stop its devices.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    if given.step == "prepare":
        return prepare(given.checkout, given.facts)
    if not (given.checkout / "target/release/meetsync-lab").exists():
        parser.error(f"{given.checkout} is not built; run `prepare` on it first")
    commit = given.commit or subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=given.checkout, text=True)
    return measure(given.checkout, given.facts, given.only, commit[:8], given.machine, given.record)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
