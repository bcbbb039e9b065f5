# A partial device's own scope

**The problem.** A partial device kept its scopes, and also the subtree of its own key. But `keep` belongs to the store and can only grow, while the key changes in a move, is unknown to `provision`, and differs between peers.
So a move narrowed the store unseen ([bug 1503](../bugs/bug-1503-stranded-by-a-move.md)), and peers with the same `keep` kept different things ([bug 1504](../bugs/bug-1504-own-scope-not-kept.md)).

| option | verdict |
| --- | --- |
| Refuse such a `keep` at `join`, `rescue` or `provision` | The sponsor chooses the scope after the request, a consent covers no scope, and the enrollment can come in any meeting. No check at those commands is complete |
| Refuse to start | A stolen sponsor could stop a carrier of revocations, by enrolling it again in a wider scope |
| Add the own scope to `keep` unasked | `keep` is fixed while the store is open, so the gap stays until a restart. A ninth scope does not fit. A phone that a root enrolls with the default scope would take 941 MB, not 75 |
| **Keep only `keep`, and sign only under an enrollment whose scope it holds** | Chosen |

What is kept now depends on no key, so a move, a rescue, a second sponsor or a handover cannot narrow it. The exception for the own subtree is gone from the spans, the intake, the meeting, the answers and a witness's say.
An enrollment, a roster, a consent to a successor and a takeover are refused before anything is signed, with the scope to add. `accept` says the same at once.

- A revocation is never refused. A coordinator that keeps one of its teams still signs bulletins, since those of an admin above a kept scope are kept.
- A handed chain in a scope that is not kept is followed only after `keep` is widened. A takeover copies the scope, and the consent needs it kept, so that takes an enrollment by hand.
- A device that is wiped, and then given a `keep` without its own scope, does not get its earlier subkeys back. A move does not revoke them, and a handover does not copy them, until it is widened.
- `found` was made to refuse a `keep`, and that was taken back: the test kit founds partial stores. A partial root loses nothing, and enrolls once it is whole.
- `provision` still filters a shared snapshot that holds more than is kept. That looked dead, but a subkey's store holds its own enrollment in any scope.

The simulator's partial fleet hands in signed facts, and changes no keys. So it checks the spans, and only the tests check the refusal to sign.

## Restated tests

None is renamed or removed.

| test | what differs |
| --- | --- |
| `test_its_own_snapshot_gives_back_what_it_signed`, `test_it_passes_on_the_revocation_of_its_own_subkey_also_after_a_move` | The same phone must first refuse the subkey, and is widened as the refusal says. The faults and last assertions are the same, and the marks are off |
| `test_it_catches_up_from_a_peer_that_keeps_the_same_whatever_its_own_scope` | Only the mark is off |
| `a_snapshot_does_not_hand_on_its_sources_own_subtree` | The source must refuse its subkey's enrollment. The story is run again with the subkey's own store, which holds it |
| the simulator's `Phone::keeps_below` | The own subtree is no longer owed, and a roster there counts as surplus. Every acknowledged fact must still arrive |
