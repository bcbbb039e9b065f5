"""Runs one drill until the power goes, or judges the histories of all. See verification/checker/README.md."""
import argparse
import collections
import json
import sys
import threading
import time
from pathlib import Path

from ..record.machine import give_up
from ..record.recorder import Recorder
from .requests import Requests
from .rewrites import Compaction, Conversion

DRILLS = {"conversion": Conversion, "compaction": Compaction, "requests": Requests}


def parser():
    top = argparse.ArgumentParser(prog="python3 -m verification.checker.drills", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    commands.add_parser("judge").add_argument("histories", type=Path, nargs="+", help="one folder for each machine")
    for name, drill in DRILLS.items():
        command = commands.add_parser(name, help=drill.__doc__)
        command.add_argument("--program", required=True)
        command.add_argument("--data", type=Path, required=True, help="on the disk that loses power")
        command.add_argument("--history", type=Path, required=True, help="on storage that the faults spare")
        command.add_argument("--cut-in", type=float, help="seconds until the power will go; without it, only check the last loss")
        if drill is Conversion:
            command.add_argument("--old-program", required=True)
        if drill is not Requests:
            command.add_argument("--facts", type=int, default=30_000, help="in the store")
    return top


def judge(histories):
    counts, violations = collections.Counter(), []
    for folder in histories:
        for name, drill in DRILLS.items():
            boots = [[json.loads(line) for line in file.open()] for file in sorted(folder.glob(f"{name}-*.jsonl"))]
            count = lambda what, number=1: counts.update({f"{name}: {what}": number})
            violations += [f"{folder}: {each}" for each in drill.judge(boots, count)]
    print(*(f"{count:>8}  {what}" for what, count in sorted(counts.items())), *violations[:50], f"{len(violations)} violations", sep="\n")
    return 1 if violations or not counts.total() else 0


def main():
    options = parser().parse_args()
    if options.command == "judge":
        return judge(options.histories)
    threading.excepthook = give_up
    options.cut_at = options.cut_in and time.time() + options.cut_in
    options.recorder, options.index, options.keeps_ballast = Recorder(options.history, options.command), 0, True
    DRILLS[options.command](options).run()


sys.exit(main())
