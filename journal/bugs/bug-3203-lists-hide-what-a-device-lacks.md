# Bug 3203: lists and views did not say that their device lacks facts

Status: fixed

**Found by** `test_every_reading.py`. **Fixed.**

That test plays a seeded history, and puts each reading operation of the API to a partial, a new, a compacted and a whole device. It fails if an operation is on none of its lists.

A new device listed no revocation, team or conflict, with `complete` set. A partial one left out other scopes' teams and conflicts, and proposed a roster of one member for a team that it does not keep. A compacted one said that nobody was cut off.

Each list knew only whether it had read all that the store holds. Sixteen operations now go through one function, which adds the `Gap` that the searches for keys already had. `list` prints it, and apps ask `Device.gap`.

`complete` and the exit code of `list` still speak only of pages, since callers page until that is true. A compacted device still denies a cut-off key as `unknown`, as one that joined later does.

It costs no refusal. The responses' schemas in `openapi.json` have new names. The store's raw lookups are still open to the admin crate, so it is this test that finds a new reader, and not the compiler.
