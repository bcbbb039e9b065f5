# Proving the laws

## The problem

The laws of the trust rules had only been tried on random sets, by a model in Python and on the library. Those tests chose their own conditions. Most gave each side only valid facts, for example,
and the text did not say so. We wanted the laws for all sets, with every condition written down. [proof/README.md](../../verification/proof/README.md) says what came of it.

## The choices

| option | why, or why not |
| --- | --- |
| Prove the Rust | The verdicts are walks in an index on disk, so it would first take a proof of the store |
| Write the rules as functions, and prove laws of those | It runs at once, but a reader must check loops and a bound on depth against the text |
| Rules as statements, and a second model by hand that runs | Two models, and a proof to mend whenever either changes |
| **Rules as statements, and programs derived from their shape** | The reader checks one file. Each program's type is its rule, so the cases come from the very model that the laws are about |

The price is speed. The programs search lists and count in unary, so a case takes about 30 ms. Only the ancestries, the revocations and the live facts are worked out once for each set.

- **Coq,** since Debian packages it, with nothing but its standard library.
- **No axioms at all.** An id is a field of a fact, and "no collision" is a condition on the set. An injective hash as an axiom would be simpler, but no real hash is one, and it would hide which laws need it.
  "Order-free", "accepted is enough" and "contained" do not.
- **Statements apart from proofs.** The script takes each statement from `Laws.v`, so a proof cannot be mended by quietly weakening its theorem.
- **Cases are committed,** so that the test command needs no Coq. They take 140 KB.
- **Accepted facts and compaction are relations,** not functions. A device may keep any revocation of a key, and any of the cut-off facts, so the laws cover every such choice.

## The results

The proofs and cases are those of `77e77d0`.

| | command | result |
| --- | --- | --- |
| the nine laws, as 16 statements, and 24 examples | `scripts/prove` | proved, with no axiom |
| the 300 committed cases, of 10,968 facts | `cargo test -p meetsync --test proof` | no difference from the library |
| 30,000 further cases | `scripts/prove --replay 30000` | no difference |
| 22 bugs, planted one at a time in validity, verdicts, what answers rest on, compaction and export | `scripts/prove --plant` | the committed cases catch all 22 |

We also saw `scripts/prove` fail on an admitted proof, on a proof that used the law of the excluded middle, on a law with no theorem, and on a changed limit in the rules.

## What we guessed wrong

- **That the laws were true as they read.** Four needed a condition, and three of those are about pending facts. The text already had the one for compaction. It now has the others too. None is a bug in the library.
- **That a roster needs the slots of the team's admins.** If two devices have the same live rosters from some version up, neither has revoked a signer of one, and that is enough.
  The slots are needed for something else: rosters are filed under their signers, so a device can only compare those of the admins that it knows. Their slots show that there are no others. That became a law of its own, `own_admins_are_enough`.
- **That a denial rests on agreement as a yes does.** It does not last if the peer holds an enrollment of the key by an admin of another scope. A wrong no is safe, so the library stays as it is.
- **That an export has a bare revocation of each revoked root.** If a live notice brought it, the export has only the notice. The test now compares what the export revokes.
- **That the library's compaction drops just what the model's does.** A fact that waited and then turned out invalid is kept, with its cut-off chain. The law allows that, but the first test did not, and failed on case 142.
  Now one test holds the library to the law in a shuffled order, and another to the exact set in an order in which that cannot happen.
- **That random facts would reach the limits.** The first 300 cases had no path of 8 consents. The generator now counts its corners, and fails if one is missed.
