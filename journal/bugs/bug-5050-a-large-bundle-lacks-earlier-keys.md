# Bug 5050: a bundle for more than 16 tablets silently lacked earlier keys

Status: fixed

**Found by** an independent check of the clients and the console. **Fixed.**

`export --urgent` for 17 stolen tablets said `left_out: 0`, and the depot that imported it still trusted the last one's earlier key. An app's `bundle` used the same function.

**Cause.** Only the first 16 keys were searched, since each search read all that the key's sponsor had signed about earlier keys. Earlier keys were also neither added nor counted once anything else was left out, and one failed search dropped those of every key.

**Fix.** The cap is gone. The searches of one export share an index, so each sponsor's facts are read once. Earlier keys for which there is no room count in `left_out`, and a failed search affects only its own key.

**Test:** `test_a_bundle_for_many_tablets_ends_that_of_the_last`, which failed before.

**Cost.** One search for each key in the bundle, and 16 bytes of memory for each such fact of their sponsors. Meetings and refusals are unchanged.

**Limit.** A device adds only the earlier keys that it holds and can read. A failed read is only logged: to refuse the bundle would keep the named revocations from leaving a failing disk.

A second check reran the case, and exported thousands of revocations. It found [bug 5480](bug-5480-a-thief-stalls-exports.md).

## A failed read

**Fixed.** The export now names the keys whose search failed, in `unsearched`. The bundle is still made, with all that could be read. The program says so and gives the field, as does the API.
In the bindings `bundle` returns only a text, so it throws `IncompleteBundle`, which holds that text: an app cannot overlook it, and no revocation is held up. To count those keys in `left_out` would have blamed the room.

`a_bundle_has_the_earlier_key_or_says_that_a_read_failed` lets the reads fail from each one on in turn. The bindings' branch has no test, since they take only real folders.
