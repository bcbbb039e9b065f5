"""Runs all the builds, checks and tests. A job that fails keeps only the jobs that need it from running."""

import argparse
import os
import signal
import sys
import time
from pathlib import Path

from . import jobs
from .scheduling import Kind, Queue, Result

# How long the slow jobs took in an earlier run. It only orders the queue, so it may be out of date.
DURATIONS = Path(".ci/durations.tsv")
SLOW_SECONDS = 5
TIMELINE = jobs.TARGET / "test-timeline.tsv"


def usual_seconds() -> dict[str, float]:
    rows = (line.split("\t") for line in DURATIONS.read_text().splitlines())
    return {name: float(seconds) for seconds, name in rows}


def report(result: Result) -> None:
    outcome = "skipped" if result.was_skipped else "ok" if result.has_passed else "FAILED"
    print(f"{outcome:7} {result.seconds:6.1f} s  {result.job.name}")
    # A job that runs many tests counts them itself. What a single test prints matters only if it fails or is skipped.
    is_single_test = "--exact" in result.job.command
    is_worth_reading = result.was_skipped if is_single_test else result.job.kind in (Kind.REAL_TIME, Kind.COMPUTATION)
    if result.output and (is_worth_reading or not result.has_passed):
        print(result.output.rstrip())
    sys.stdout.flush()


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("--save-durations", action="store_true", help=f"write this run's times to {DURATIONS}")
    options = parser.parse_args()
    # Some tests send SIGINT, which their processes would ignore if a shell had started this one in the background.
    for stop in signal.SIGINT, signal.SIGTERM:
        signal.signal(stop, signal.default_int_handler)
    os.environ["MEETSYNC"] = str(jobs.PROGRAM)

    queue = Queue(usual_seconds(), report)
    queue.add(jobs.all_jobs())
    queue.run()

    results = sorted(queue.results.values(), key=lambda result: -result.seconds)
    rows = (f"{each.began:.1f}\t{each.seconds:.1f}\t{each.processor_seconds:.1f}\t{each.job.name}\n" for each in results)
    TIMELINE.write_text("began\tseconds\tprocessor seconds\tjob\n" + "".join(rows))
    if options.save_durations:
        slow = sorted((each.job.name, each.seconds) for each in results if each.seconds >= SLOW_SECONDS)
        DURATIONS.write_text("".join(f"{seconds:.0f}\t{name}\n" for name, seconds in slow))

    failed = [result for result in results if not result.has_passed]
    for result in failed:
        print(f"\nFAILED: {result.job.name}", *result.output.splitlines()[-30:], sep="\n")
    skipped = [result for result in results if result.was_skipped]
    for result in skipped:
        print(f"SKIPPED: {result.job.name}")
    for job in queue.waiting[:20]:
        print(f"NOT RUN: {job.name}, which needs: {', '.join(job.after)}")
    print(
        f"\n{len(results) - len(failed) - len(skipped)} passed, {len(failed)} failed, {len(skipped)} skipped, {len(queue.waiting)} not run,"
        f" in {time.monotonic() - queue.began:.0f} s. {TIMELINE} has the times."
    )
    return int(bool(failed or queue.waiting))


sys.exit(main())
