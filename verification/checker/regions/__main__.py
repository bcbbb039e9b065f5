"""Stages scenes and a fleet on real processes, and judges the records. It exits with 1 on a violation.

    unshare -Urm python3 -m verification.checker.regions OUT --program PROGRAM --old-program PROGRAM_OF_0.2.0

Without `--program` it judges the records in OUT again.
"""
import argparse
import contextlib
import json
import os
import re
import signal
import sys
from pathlib import Path

from .fleet import Fleet
from .judge import Judge
from .network import Regions
from .scenes import SCENES

SCENES_PERIOD, FLEETS_PERIOD = 3600, 20
SHOWN_VIOLATIONS = 12


def record(options: argparse.Namespace) -> None:
    for name in filter(re.compile(options.only).search, [*SCENES, "fleet", "mixed-fleet"]):
        is_scene, old_program = name in SCENES, None if name == "fleet" else options.old_program
        period, has_small_disks = SCENES_PERIOD if is_scene else FLEETS_PERIOD, "full" in name or not is_scene
        with contextlib.closing(Regions(options.program, old_program, name, period, has_small_disks)) as net:
            if is_scene:
                SCENES[name](net)
            else:
                Fleet(net, options.fault_gap).play(options.seconds)


def judge(path: Path) -> bool:
    result = Judge([json.loads(line) for line in path.read_text().splitlines()])
    print(f"{path.stem}: {len(result.violations)} violations")
    for what, count in sorted((+result.counts).items()):
        print(f"  {count:7} {what}")
    for what, event in result.violations[:SHOWN_VIOLATIONS]:
        print(f"  BROKEN, {what}: {event}"[:500])
    return not result.violations


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.checker.regions", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    for option in "--program", "--old-program":
        parser.add_argument(option, type=lambda path: Path(path).resolve())
    parser.add_argument("--only", default=".", help=f"a pattern that picks among {', '.join(SCENES)}, fleet and mixed-fleet")
    parser.add_argument("--seconds", type=float, default=120, help="of faults on each fleet")
    parser.add_argument("--fault-gap", type=float, default=12, help="mean seconds between one device's faults")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=not options.program)
    os.chdir(options.out)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.program:
        record(options)
    held = [judge(path) for path in sorted(Path().glob("*.jsonl"))]
    return int(not held or not all(held))


sys.exit(main())
