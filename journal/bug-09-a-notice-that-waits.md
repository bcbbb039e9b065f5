# Bug 9: a notice that waits for its chain revokes nothing (open)

## How it showed
An operator hands in a notice without its author's enrollment, and without the bare revocation. It is acknowledged as pending, and the device goes on saying yes for the revoked key.

## Cause
The rules count the revocation in a notice only once the notice is valid.

## Fix
None yet. We tried keeping the revocation of a pending notice as a fact of its own, when the notice is handed in and after a repair. The four reproductions then passed.
But which facts a device holds then depends on the order in which it got them, and an old store differs from a new one with the same facts. 27 tests of the library and all four of the proof's cases failed, many for that reason. So it was undone.

What is left to try is a change of rule, which adds no fact: the proved revocation in any notice that is held counts, valid or not. The index would list a pending notice as revoking, and compaction would keep its revocation.
All [six copies of the rules](../docs/architecture.md#the-copies-of-the-rules) must follow. It must also say what a notice counts for whose `via` turns out to be another key's, since that is refused if it comes second.

## Test
`thieves/wrong_yes/notices.rs` and `library/store/faults/pending_notices.rs`, which are expected to fail.

## What it cost
Nothing. The tools' own papers and bundles carry the chain or the bare revocation.
