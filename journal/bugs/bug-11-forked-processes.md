# Bug 11: a forked process went on using the device

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A worker of `multiprocessing`, or of a forking server, said yes for a key whose revocation the parent held, carried out one request three times, and wrote over an acknowledged revocation.

## Cause
A fork copies the device's memory, and shares its files and their lock. The copy never hears of a new fact, and appends where the log ended at the fork. Dropping it unlocked the parent's folder, and a copied meeting would have used its parent's nonces again.

## Fix
Whatever is opened remembers its process (`platform::Process`), and asks before it takes any lock, since the thread that held one is not forked.

- Calls of `Device`, `Watcher` and `Broadcast` give `CallerError::OtherProcess`, which is `InUse` in the bindings.
- A `Session` is over, sends nothing, and gives that reason. A `Driver` does not touch its stream.
- A `Folder` refuses every write, also if the device is opened only after the fork, and unlocks only in its own process.
- The bindings' `shut_down`, schedules and drops neither wait for threads that are not there nor wake any.

## Test
`cargo test -p meetsync-cli --test forking` forks the library itself. `test_natural_use.Forking` is the first case, and `test_forks.py` has the bindings' other objects.

## What it cost
One `getpid` for each call and each write. An app that opens a device and then forks to go into the background must now do so in the other order.
A child keeps the folder locked while it lives, if its parent is killed. Processes are told apart by their ids, so a descendant that is given the id of the dead opener, or the same id in a namespace of its own, is not noticed.

## The independent check
Every public call of the library was read for where it asks, and the first cases were run again. Two holes were mended, and a second check read the mends, ran `forking`, and found no fault:

- **The daemon's Rust `Client` kept its connection across a fork**, so either process could read the answer to the other's question. A forked process now dials again (`forking`, which failed first).
- `Device::is_waiting_for_disk`, which came later, took a lock without asking. That one was only read, and has no test.
