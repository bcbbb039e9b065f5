"""Runs the tests in this folder side by side, each in a process of its own. Arguments pick those whose names contain one.

For the queue of scripts/test, `--list` prints the names, and `--exact NAME` runs one test.
"""

import os
import re
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
# Each folder guards one promise. A test may borrow the stage of one in another folder, so no two files share a name.
FILES = {file.stem: file for file in HERE.rglob("test_*.py")}
FOLDERS = sorted({str(HERE), *(str(file.parent) for file in FILES.values())})
# They mostly wait, so even a small machine can take several.
JOBS = int(os.environ.get("JOBS", min(16, max(4, os.cpu_count()))))
# These wait for minutes, so they start first.
SLOW = ("test_discovery", "test_bluez_goes", "test_daemon_stays_up", "test_images")


def names(suite):
    for test in suite:
        yield from names(test) if isinstance(test, unittest.TestSuite) else [test.id()]


def run(name):
    module, test = name.split(".", 1)
    began = time.monotonic()
    command = [sys.executable, "-B", FILES[module], "--verbose", test]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    # A file that does not call `unittest.main()` exits with 0 too.
    has_failed = done.returncode or "Ran 1 test" not in done.stdout
    outcome = "FAILED" if has_failed else "skipped" if "OK (skipped" in done.stdout else "ok"
    bug = re.search(r"failed as expected, by bug \d+", done.stdout)
    line = f"{name} ... {outcome} in {time.monotonic() - began:.0f} s{f' ({bug[0]})' if bug else ''}\n"
    print(line if outcome == "ok" else line + done.stdout, end="", flush=True)
    return outcome


def main(words):
    if len(FILES) != len(list(HERE.rglob("test_*.py"))):
        return "two files of tests have the same name"
    sys.path += FOLDERS
    os.environ["PYTHONPATH"] = os.pathsep.join(FOLDERS)
    if words[:1] == ["--exact"]:
        return int(run(words[1]) == "FAILED")
    loader = unittest.TestLoader()
    found = list(names(loader.loadTestsFromNames(sorted(FILES))))
    if loader.errors:
        return "\n".join(loader.errors)
    if words == ["--list"]:
        return print(*found, sep="\n")
    picked = [name for name in found if any(word in name for word in words or [""])]
    with ThreadPoolExecutor(JOBS) as pool:
        outcomes = list(pool.map(run, sorted(picked, key=lambda name: not name.startswith(SLOW))))
    print(f"{outcomes.count('ok')} passed, {outcomes.count('FAILED')} failed, {outcomes.count('skipped')} skipped")
    return int("FAILED" in outcomes or not outcomes)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
