# Bug 24: a no passed for a yes, in Python and in the shell

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
`if device.verdict(key):` let a revoked key in. An `async` owner who refused had consented. `meetsync check "$key"` and `verify` exited with 0, which means yes, if the word was `-h`.

## Cause
Python takes any object as true, and the generated module took any object for a `bool`. The parser of arguments exits with 0 after help.

## Fix
`scripts/bindings` appends `truth.py` to the Python module, so the wheel has it too. `Verdict`, `RosterAnswer`, `HandoverStatus`, `Standing`, `Intake` and `Heard` are as true as what they say. `Explanation` and `Status` are given when stale too, so they refuse to be either. Only a `bool` is taken for one.

Kotlin and Swift need no change: neither compiles `if` on a record, or an owner that returns anything but a Boolean, and a refusal is thrown.

Help for one of the six commands whose 0 means yes goes to stderr, with exit code 2. `meetsync help check` still exits with 0.

## Test
`test_natural_use.Truth`, `test_truth.py`, and `slips::help_does_not_pass_for_a_yes`.

## What it cost
Python that passed 1 or 0 for a flag, or tested a `Status` with `if`, now gets a `TypeError`. `check --help | less` needs `2>&1`.

## The independent check
28 lines with `-h`, `--help` and `-V` in various places were tried. None of the six commands exits with 0 for a word that comes after its name. `datagram hear -h`, `accept -h`, `meet -h` and `audit -h` still do; they let nobody in.
