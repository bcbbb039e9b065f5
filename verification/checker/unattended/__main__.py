"""Records a fleet that dials by itself, and judges the record. It exits with 1 on a violation, and with 3 if promises broke only under limits.

    sudo unshare -nm python3 -m verification.checker.unattended OUT --program PROGRAM [--old-program PROGRAM_OF_0.2.0]

Without `--program` it judges the record in OUT again. It needs nft, and the packages `blake3` and `cryptography`.
"""
import argparse
import json
import shutil
import signal
import socket
import sys
from pathlib import Path

from .daemon import Record, prepare_network, run
from .doctor import try_each_lie
from .fleet import Fleet
from .judge import Judge

SHOWN_ALARMS = 3


def record(options: argparse.Namespace) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("run it in a network namespace of its own, since it drops packets")
    options.out.mkdir()
    prepare_network()
    history = Record(options.out)
    try:
        Fleet(history, options.program, options.old_program).play(options.seconds, options.fault_gap, options.backlogs)
    finally:
        for daemon in history.daemons:
            daemon.stop(signal.SIGTERM)
            run("umount", "-l", daemon.disk)
        history.file.flush()
        for part in "disks", "backups":
            shutil.rmtree(options.out / part, ignore_errors=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m verification.checker.unattended", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for option in "out", "--program", "--old-program":
        parser.add_argument(option, type=lambda path: Path(path).resolve())
    parser.add_argument("--seconds", type=float, default=240, help="of faults")
    parser.add_argument("--fault-gap", type=float, default=3, help="mean seconds between the faults of each of five threads")
    parser.add_argument("--backlogs", type=int, nargs="+", default=[6600, 6600], help="the rosters in each batch that is imported meanwhile")
    parser.add_argument("--doctor", action="store_true", help="falsify the record once for each check, and fail if the judge misses a lie")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.program:
        record(options)
    events = [json.loads(line) for line in (options.out / "record.jsonl").open()]
    if options.doctor:
        return int(not try_each_lie(events))
    judge = Judge(events)
    for what, count in sorted(judge.counts.items()):
        print(f"{count:9} {what}" + f": BROKEN {len(judge.alarms[what])} times" * bool(judge.alarms[what]))
    for what, alarms in judge.alarms.items():
        for alarm in alarms[:SHOWN_ALARMS]:
            print(f"{what}: {alarm}"[:700])
    (options.out / "alarms.json").write_text(json.dumps(judge.alarms))
    broken = [what for what, alarms in judge.alarms.items() if alarms]
    return 0 if not broken else 3 if all(what.startswith("limit") for what in broken) else 1


sys.exit(main())
