"""Records real runs under faults, and holds them against the promises. See verification/checker/README.md."""
import argparse
import sys
from pathlib import Path

from . import contract
from .judge import GROUPS, judge_folder
from .record import kit, local
from .record.machine import Machine

LOAD_OPTIONS = (
    ("--pause", float, 0.2, "mean seconds between a client's actions"),
    ("--bulk", int, 200, "mean rosters that a courier signs"),
    ("--flood", int, 1000, "facts in a flood"),
    ("--flood-gap", float, 10, "mean seconds between one machine's floods"),
    ("--fault-gap", float, 8, "mean seconds between one device's faults"),
    ("--fill-gap", float, 0, "mean seconds between fillings of the whole file system that holds the data; 0 for none"),
    ("--handover-gap", float, 0, "with --partial, mean seconds between one machine's handovers; 0 for none"),
)


def parser():
    top = argparse.ArgumentParser(prog="python3 -m verification.checker", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="make the kit that every machine needs")
    record = commands.add_parser("record", help="run one machine's devices, load and faults, until killed")
    judge = commands.add_parser("judge", help="hold the histories under a folder against the promises")
    whole = commands.add_parser("local", help="prepare, record and judge on this machine")
    for command in prepare, record, whole:
        command.add_argument("--program", default="target/release/meetsync")
        command.add_argument("--old-program", help="an earlier release, on which the fleet starts; devices are upgraded one by one")
    for command in prepare, whole:
        command.add_argument("--machines", type=int, default=3, help="from 2 to 16")
        command.add_argument("--partial", action="store_true", help="with new devices, and ones that keep only some scopes")
    for command in prepare, record:
        command.add_argument("--kit", type=Path, required=True)
    for command in record, whole:
        for name, kind, default, meaning in LOAD_OPTIONS:
            command.add_argument(name, type=kind, default=default, help=meaning)
        command.add_argument("--ballast", action="store_true", help="the devices keep their default ballast, although --fill-gap fills their disk")
    record.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="HOST:PORT,...; each uses five ports from PORT")
    record.add_argument("--index", type=int, required=True, help="this machine's place among the hosts, from 0")
    record.add_argument("--bind", help="the address to listen on, if not this machine's own host")
    record.add_argument("--data", type=Path, required=True, help="the devices' folders, on the disk that the faults hit")
    record.add_argument("--history", type=Path, required=True, help="on storage that the faults spare")
    record.add_argument("--since", type=float, required=True, help="when the run began, in seconds since 1970")
    record.add_argument("--until", type=float, required=True, help="when load and faults end")
    judge.add_argument("--partial", action="store_true", help="the kit was prepared with that")
    judge.add_argument("history", type=Path)
    judge.add_argument("--skew", type=float, default=0.25, help="the most seconds by which the machines' clocks differ")
    whole.add_argument("folder", type=Path, help="a new folder, with a short path")
    whole.add_argument("--seconds", type=float, default=60)
    whole.add_argument("--disk-mb", type=int, help="mount a disk of this size in memory for each machine; run under `unshare -Urm`")
    return top


def main():
    options = parser().parse_args()
    if options.command == "prepare":
        return kit.prepare(options.old_program or options.program, options.machines, options.kit, options.partial)
    if options.command == "record":
        return Machine(options).run()
    if options.command == "local":
        if options.fill_gap and not options.disk_mb:
            sys.exit("--fill-gap needs --disk-mb, or it would fill this machine's own disk")
        load = [f"{name}={getattr(options, name[2:].replace('-', '_'))}" for name, *_ in LOAD_OPTIONS] + ["--ballast"] * options.ballast
        options.history = local.run(options.program, options.folder, options.machines, options.seconds, load, options.disk_mb, options.old_program, options.partial)
        options.skew = 0.01
    findings = judge_folder(options.history, options.skew, (contract,) if options.partial else (contract, *GROUPS))
    print(findings)
    return 1 if findings.violations else 0


sys.exit(main())
