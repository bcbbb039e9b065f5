# Bug 9: a notice that waits for its chain revoked nothing

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
An operator handed in a notice without its author's enrollment, and without the bare revocation. It was acknowledged as pending, and the device went on saying yes for the revoked key.
A compaction could make that last for good, and a repair could make a notice wait again.

## Cause
The rules counted the revocation in a notice only once the notice was valid.

## Fix
A change of rule, which adds no fact: the proved revocation in any well-signed notice counts, whatever becomes of the notice's `via`.

- The index lists a pending notice as revoking (`store/indexer.rs`). Commits, starts, repairs, conversions and compactions all index there, and meetings and the second copy read from it. Exports and events now look at such a record too.
- A notice with a wrong `via` is kept if it comes before that `via`. So when it comes second it is still refused, but its record is kept if it revokes a key anew. Otherwise the order would decide the verdict.
- Two caches and a meeting's leader took the number of facts for a sign of change. A pending notice does not move it, so they ask `View::changes`.
- The cap on pending facts does not keep out a notice that revokes a key anew. `provision` carries over notices with a wrong `via` (`DeviceExt::stray_notices`).
- All six copies of the rules follow, and so does `trust_model.py`. In the proof, "Compaction is safe" has lost its condition, and `one_notice_is_enough` is new.

An earlier attempt stored the inner revocation as a fact of its own. Which facts a device held then depended on their order, so it was undone.

## Test
`thieves/never_forgotten/notices.rs` and `library/store/faults/pending_notices.rs` pass, and have lost their marks. The last three tests of `library/store/notices.rs` are new: a pending notice through the second copy, exports, a meeting, a compaction and a repair; a wrong `via` in both orders; and the cap.
`provisioning_keeps_the_revocation_in_a_notice_with_a_wrong_via` in `cli/stores.rs` fails if `provision` leaves the stray notices out.
The simulator's `Durable` now demands the revocation of every notice that was acknowledged, and both history checkers forbid a yes after one.

## Tests that were replaced
- `store/pending.rs`, the waiting notice, and `store/notices.rs`, the lost `via`: they required `Unknown`, which is the bug, and now require `Revoked`.
- `facts/bad_input.rs::unauthorised`: its notice with a wrong `via` now wraps a revocation that is held already, and must still change no byte. The other case is a new test.
- `store/sums.rs` and `trust/laws.rs::one_fact_is_enough` count pending notices in what they expect. `compaction_is_safe` takes its model from the facts that it delivers, which are the same as before.
- `proof/main.rs`: after a compaction it hands in the facts that are not valid too, since the whole set's verdicts now rest on such notices.
- The simulator's model of a device counts the notices that it holds and that are not valid, in verdicts and in allowances. So does the lab's `worlds.rs`.
- The cases of both models were made again, from the same seeds. The two counterexamples in `Limits.v` that were this bug became an example in `Uses.v` and one about a pending roster.
- No listing shows a pending notice. So `checker/judge` accepts an answer or an event that rests on a notice which may be waiting, and `strict_check.py` does not match an answer against listings that were taken around the moment when one came.

## What it cost
The index changes, within format 14. A refusal can now have an effect, for a notice with a wrong `via` only.
An app that follows only the arrivals does not see the revocation in a pending notice. It is an event, and `explain` shows it.
An earlier release still ignores its own pending notices, until it is upgraded. It takes their revocations from a newer peer.

## The independent check
One thing broke: a notice that is not valid did not renew the seals of [bug 17](bug-17-coming-back.md), so a device that was restored from an earlier backup was a witness again, without the revocation. The check of bug 17 found that too, and mended it. `seals/faults.rs` has the case of a wrong `via`, which failed before that mend.

These held:
- A forged or unproved revocation, and a badly signed notice, with a `via` that is missing, wrong or the charter, and after a repair (`a_notice_that_is_forged_or_proves_nothing_…`).
- All 120 orders of five batches, with pending and stray notices about a root, two devices and a subkey, and with meetings, exports, audits, compactions, repairs and a wipe between them. That test was not kept.
- A store in which the earlier release had left a notice pending: the key is revoked at the first start, and still is after a wipe.

The cap on pending facts was only read. The replaced tests were read: they pinned the bug, and are as strict, with one exception. `checker/judge` demands no event for the revocation in a notice that may be waiting, so only `store/notices.rs` holds that.
