# Bug 12620: a restarted depot stalled on its dead keys

Status: fixed.

**Found by** an independent check of meetings. [The cross-check](../decisions/cross-check.md) had bred it, and the fix of [bug 12602](bug-12602-each-meeting-lists-all-dead-keys.md) had only changed its form. It was in no release.

**How it showed.** A depot with 300,000 subkeys of retired devices was restarted, and 16 callers came at once, each with a set to be checked. All 16 were cut after 32 s.

**Cause.** At first each meeting listed all dead keys for itself, in one call. After bug 12602 one listed while the others waited, and all were still cut, now after only 10 s of processor time. The lister gave up its turn with the lock held, and those who wait go first, since they have used the least time. That last step is from reading the code. The list was also made where the two sets were the same, and again after each fall of over 256 keys.

**Fix.** `ingest/unattached/all_dead_keys.rs` keeps one list. A meeting that needs it reads a piece of 4,096 records, says `Held`, and goes on with its other work. Nothing pauses with the lock held, and a cut meeting's work is kept. A later fall is walked by itself. If one piece is not enough and the two sets have the same size, the meeting first asks for the digest of the whole set, and lists no more if that is its own.

**Tests.** In `thieves/revocations_cross/carried/many_dead_keys.rs`: `meetings_share_the_listing_and_each_goes_on_between_its_pieces`, `a_further_fall_reads_only_its_own_keys_and_their_revocations_come` and `two_that_withhold_the_same_revocations_list_no_dead_keys_for_them`.

**Cost.** No refusal is added. Each piece sends one `Held`, and the whole set's digest takes one round trip. The inquiry keeps its own short list, so the first 8,192 dead keys may be read for both.

**What is left.** `Held` does not extend the idle timeout. If the listing takes longer than that, the meeting is cut after it has agreed on all else, and the next one goes on with the list.
