# Bug 208: a twin that is behind hides damage to the spare

**Open.**

**Found by:** an independent check of the fix of bug 110, by reading. A check of the fix of bug 168 staged it.

## How it showed

A daemon's log took no write, and a revocation waited in both files of the spare. Then the twin failed. That revocation was stored, and a second one was declined and took its slot. The daemon was killed, and a bit of that slot flipped.
After the start it still counted as caught up, and said yes for the second key after a meeting with a witness that had not heard.
If the twin's slot was empty instead, it noticed the loss and had to catch up again. That same witness then sufficed for a yes too, since the only copy was gone. Neither revocation had been acknowledged.

## Cause

A slot that is intact in either file counts as undamaged, and nothing says which of the two is newer (`store/spare.rs`).

## Fix

None was tried. Counting all such damage as a loss would undo the fix of bug 110. Each file would need a count of its writes.

## Test

`and_one_whose_twin_still_holds_an_earlier_revocation` in `thieves/spare.rs` is expected to fail, and has a control.
