# Bug 69: the judges look only at what a device holds now (partly)

Status: limit C. **A device that loses both its store and its second folder forgets its revocations.** It trusts those keys until a peer brings the revocations again. It has the same empty folders, and hears the same witnesses, as a device that never heard of them. If it refused in both cases, every wiped device would stop for good.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

The simulator and the history checker held each answer against the facts that the device held then, and excused the admitted limits. A trial check of whether it had *ever* held the key's revocation found a wrong yes in 923 of 82,000 seeds.

## Cause

A device that has forgotten a revocation is right by its own facts.

## Fix

With [bug 1](bug-01-every-revocation-is-kept-twice.md), `RevocationKept` and `judge/second_copy.py` came to ask for every revoked key. The simulator now also holds each yes against all that the device ever held (`node/forgetting.rs`).
**That now fails the seed,** unless the device has no second copy or that was damaged. At first it only counted. In the 3,000 seeds from 72,000,000, at `cca8ac9`:

- 923 answers, by chance the same figure, came from devices with no second copy, or with one that had been damaged. Half the simulator's devices have none. The program always keeps one.
- One seed, 72000109, had such yeses beside a sound copy. A call had died after storing the revocation, the next start showed the key as revoked, and the store was wiped before maintenance had copied it. That was [bug 12](bug-12-the-copy-beside-a-failing-job.md#a-call-that-died), and is fixed.

A device that has lost every copy, and then meets only honest witnesses that have not heard, cannot be told from a new one. The first count was not divided into such cases and those in which a thief was the witness, which are bug 17.

### Why the loss of every copy is forced

Take two histories of one device. In the first it stores a revocation of K, loses every copy, and meets honest witnesses that have not heard. In the second K is never revoked, and all else is the same.
The device has the same bytes on its disks and hears the same in both, so it gives the same answer about K. In the second it must come to say yes, or no wiped device would ever answer again. So it says yes in the first.
Asking for more witnesses changes nothing, since the device may have been the only one to hear. Only one more place to keep it would, and that place can be lost too.

## Test

`found/forgetting.rs` in the simulator's tests has the loss of every copy as an expected failure, and the other kind and a control as tests. Its helper no longer looks for the second kind among the counts, since the check itself fails. `checker/strict_check.py` fails on any such yes, as B7.

## What it cost

Nothing in the program. Not reached: the simulator still drops a device that lacks its own chain from the final agreement, and does not mind one that stops being caught up for no reason.

An independent check agrees that the loss of every copy is forced, and that the simulator's check is stricter than before. The helper in `found/forgetting.rs` lost nothing, since the case that it no longer counts now fails the script.
Another agrees. One excuse is wider than needed, and was left: a second copy that was ever damaged excuses for good, also once it has been mended.

## On a full disk

[An independent check](../checks/home-check.md) lost the log and the second copy one after the other, while the disk stayed too full to mend the first loss. The device knew that one copy was left, so that is not forced.

If the second copy goes first, the home stands in for it. Now it does so for the store too: when a repair or a restore finds no room, the home keeps the names of the second copy's keys. If that is lost as well, those keys are doubted until a holder is met. Otherwise the names go with the repair.
A flag for the alarm would need no room, but would stop all answers until the operator speaks.

These names take at most three quarters of their room, about 580,000, so that new revocations raise no alarm. A second loss before any start or maintenance has seen the first is still limit C. The tests are in `never_forgotten/long_full_disk.rs`.
