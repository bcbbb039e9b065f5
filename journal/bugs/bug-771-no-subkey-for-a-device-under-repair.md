# Bug 771: a device under repair was handed no revocation of a subkey, and no orphan

Status: limit A. **A device that is repairing its store takes only so many revocations.** In one call it hears at most 8,192 of a peer's revoked keys, among them the latest 2,048, and it keeps only as many as fit that peer's share of its room. After the repair it trusts any other keys until it meets a holder of their revocations. While it cannot read its store, it cannot tell an honest peer from a revoked thief with junk, so it must bound what it hears and keeps. If it refused whenever a peer had more, any such thief could stop its answers. Some bound is unavoidable, though these figures are a choice.

**Found by:** a tester of the core.

## How it showed
A carrier held one revocation: of a subkey that it had not enrolled, or of a device of which it had no live enrollment. It met a tablet under repair six times. Afterwards the tablet said yes for that key.

## Cause
The final revocations are those of enrolled admins and devices. A refuser asks for the others by name, but a device that cannot read its store can ask for nothing.

## Fix
The handover ends with those of the latest 224 stored revocations, of whatever key, that it does not have yet (`meeting/unreadable.rs`). They come last in a call. If one cannot be read, the others go without them: in the first fix a bad sector there stopped the whole handover, as an independent check found.

## Test
`test_under_repair.py` and `test_bad_sector_on_carrier.py`.

## What it cost
Up to 224 more revocations in such a call, within the limits that it had. They take places and bare keys in the hearer's spare, as part of the carrier's share.

## What is left
One with 224 later revocations behind it stays for a meeting after the repair, and a thief can make those. So may one that finds the places taken by the carrier's spare. A fair draw from all was not tried: it reads every mark for a caller that has shown no chain.

The fix also lets old revocations of subkeys fill the hearer's spare. A new one in a later call is then cut down to its key: that device gives no yes, but does not pass it on. The fix was kept, since the old bug gave a yes on that device itself. `test_224_old_revocations_of_subkeys` is expected to fail.

## With the home
A device under repair now keeps whole revocations in the home, where 224 old ones leave room for the new. The test passes: see [the restated tests](../checks/home-tests.md#the-tests-of-real-processes).

## With the home

Old revocations no longer crowd out a new one. A device under repair is still handed only a carrier's latest, in a meeting that is cut and makes no agreement. See [the home](../decisions/home.md).

It is still open. `one_under_repair_is_handed_more_than_the_latest_in_some_meetings` is marked.

## An attempt that was undone

The peer named its revoked keys, and the device asked for 256 that it lacked in each call. Old revocations then used up the carrier's share of the home, and new ones were cut down to names ([bug 3360](bug-3360-fetched-revocations-take-the-carriers-share.md)). A correction charged them to nobody, and let one carrier take two shares.

## Fetching, within the carrier's share

The fetching is back (`meeting/revocations_only/fetching.rs`), with no new message. The device checks each fetched revocation and keeps only its key's name, so that key is doubted and gets no yes until the revocation comes in a meeting. The names are charged to the carrier, and stop at half of its share. The room for whole revocations is not touched, so bug 3360 cannot come back.

**Keeping them whole was tried first,** up to three quarters of the carrier's share. In the tests a share holds 577 revocations, and the 480 that come unasked fill 83% of it. So nothing was ever fetched, and no cap within the share can hold the marked test's 600. A name takes 8 bytes, where a record takes about 230.

So the marked test, which demanded all 600 whole, is replaced. The new one demands, of 600 and of 3,000, that none gets a yes after witnesses that have not heard, that other keys are answered, and that one meeting then brings them all. One meeting also tells a device of the single revocation that it lacks from behind 3,000 that it has.

**What is left.** In one history the carrier's further revocations are of keys that the store trusts, and in the other they are a thief's junk. A device that cannot read its store sees the same bytes, and has no room for all. The marked test is `so_it_is_beyond_the_carriers_share_of_the_wal`. A call fetches 256 at most, so more take several calls. A carrier of the last release serves none.

On real daemons with 900 revocations (`test_fetched_in_repair.py`), the last release says yes for 420 keys after the repair, and this one for none. If either side runs the last release, the meetings end as before, and the 420 remain.

**Cost.** A fetched key is refused where it could have been denied, until the first meeting with a holder. If very many are doubted, their subtrees are widened, and the device is no witness for those meanwhile. A meeting with a device under repair has up to 64 KB of names more, if the carrier holds more than its final revocations.

## An independent check of that argument

It holds beyond the carrier's share, which is limit A. It does not cover a call that runs to its end with room to spare: the carrier has named every key, and the device asks for only 256 of them, once. Further turns in the same call would end that, and were not built. So the bug is open again. `one_call_tells_it_of_1000` is marked, and its control has 700.

## Further turns

The device now asks turn after turn, until it has asked for every named key that it lacks or the carrier's share is used up. No message is new. A carrier ends a turn at 48 KB, which is about 210 revocations, so what a turn left out is asked for again. The keys of a turn that brought nothing are given up, so every turn strikes off at least one key.

A peer that is not admitted may send only 256 KB, which was why the device asked once. Now each revocation that was asked for and proved true is paid back, in bytes and in time, as it is to a refused carrier. The names and one turn are allowed in advance, about 113 KB, since long unasked revocations can use up most of the 256 KB. Only revocations that were asked for are verified, each key once. So a thief with a signed chain can have 8,192 more signatures checked in a call, where it was 256, and its names stay within its share.

`one_call_tells_it_of_1000` has lost its mark, and one call also tells of 3,000 and of 8,000.

**What is left** are two bounds: the share (`so_it_is_beyond_the_carriers_share_of_the_wal`), and the 8,192 names of one call (`one_call_tells_it_of_more_than_a_stranger_may_name`). With the usual caps the share holds tens of thousands of names, so the second bound is met first. Each call draws other keys beyond the latest 2,048. In one history the unnamed keys are revoked keys that the store trusts, and in the other the peer is a revoked thief who can name junk without end. The device reads the same bytes up to any bound. The figure itself is not forced: it is the protocol's bound for every peer that is not admitted, as in [bug 20](bug-20-a-cut-off-carrier.md). [An independent check](../checks/check-of-the-roster-names-and-accounts.md#the-limits) agrees with that argument.
