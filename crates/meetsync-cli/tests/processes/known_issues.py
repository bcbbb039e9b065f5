"""Marks the test of a bug that is still open. See docs/testing.md."""

import functools
import sys
import traceback
import unittest
from pathlib import Path


def known_issue(bug, reason):
    """The test runs, and must fail with `reason` in its message or in the line that failed. Anything else fails it."""

    def mark(test):
        @functools.wraps(test)
        def run(self):
            try:
                test(self)
            except Exception as failure:
                if reason not in describe(failure):
                    failure.add_note(f"Bug {bug} should have made this fail with: {reason}")
                    raise
                print(f"failed as expected, by bug {bug} ... ", end="", file=sys.stderr, flush=True)
            else:
                self.fail(f"it passes: if bug {bug} is fixed, take the mark off")

        return run

    return mark


def describe(failure):
    frames = traceback.extract_tb(failure.__traceback__)
    ours = [frame for frame in frames if Path(frame.filename).parent != Path(unittest.__file__).parent]
    return f"{ours[-1].line}\n{type(failure).__name__}: {failure}"
