# Bug 496: a peer that is refused for a dropped revocation goes on saying yes

Status: limit A. **A peer knows that a device is revoked, but has no proof.** The peer's disk was so full that it kept only the name of the revoked key, and the peer is not above that key. It refuses to meet the revoked device, but cannot prove why. The revoked device therefore goes on answering, until its period ends or it meets a holder of the revocation. A stolen tablet can send the same refusal, and could stop answers anywhere if devices believed it.

**Found by:** reading the code, during the fix of bug 493.

## How it shows
A full disk has declined more than 256 revocations, and keeps only the key of the one that shuts a peer out. It refuses that peer, which goes on answering on its earlier agreements.

## Why it stays open
The refuser cannot keep every proof. A signature cannot be made again or made shorter, its room is fixed, and revocations keep coming. A larger spare only moves the bound.
Without the proof, it sends nothing that a stolen tablet which is not yet revoked could not send as well, signed or not. So the peer must treat the two alike, as in [bug 78](bug-78-a-cut-meeting.md).

**Tried:** every refusal ends the peer's agreements. The marked test then gets no yes, but one message from a stolen tablet of another team stops the peer's answers about everyone, as often as the thief likes. It was undone.

By argument, the other ways fail too:
- Refusing only about its own chain, or only if the refuser has a live chain, still lets any thief stop answers outside its subtree.
- Believing only a refuser that could revoke the peer anyway gives a thief nothing new, but does not cover a depot, or any other carrier.
- Ending only the refuser's own agreement leaves the yes on any other witness's.
- A meeting, or the stored revocations, would give facts to a revoked key, and still not the dropped one.

The spare drops the deepest keys of the busiest subtree first, so an admin's revocation is among the last to go.

## Test
`thieves/witnesses/refused.rs`: `a_peer_whose_revocation_the_spare_has_dropped_…`, expected to fail. `a_thiefs_refusal_without_proof_…` shows the answers that believing would cost.

## With the home

A full disk has the revocation itself, and shows it. Only beyond thousands in one subtree is there just a name, which is limit A for the peer. See [the home](../decisions/home.md).
That case keeps a test, which is expected to fail: `nor_does_one_whose_revocation_left_only_a_name`.

## Two histories, for a name

Tablet T has agreed with witness W, and then calls depot D of another team. D sends `Refuse` with no revocation.

1. D is honest. It has verified T's revocation, and kept only the name.
2. D is stolen and not yet revoked. Nobody has revoked T.

The thief holds D's key, and a name is the first 8 bytes of T's public key. So it can send every byte that the honest D could, in any protocol. To refuse in the first, T must refuse in the second, about itself and so about its subkeys, and about its whole team if the name is its admin's. The thief can repeat that after each of T's meetings, and at every device in reach. That breaks promise 11.

This covers any refuser that may not revoke the named key. One that may, such as T's own admin, could be believed, and that was not built. It would have to keep only a name for a key of its own branch, and can still end the doubt by revoking that key.

**An independent check of that argument,** by reading: it holds for a refuser that may not revoke the key. Refusing would let one thief stop answers outside its subtree, again and again.
It does not cover a root, coordinator or admin that has only a name for a key below it. That is neither forced nor tried. It also takes for granted that the proof had no room, which is limit A.

## A refuser above the device

**Tried, and undone** at first. With it, a refusal without proof ends a device's agreements if it comes from a key above it on a live chain. That key could revoke it, so its thief gains nothing. `nor_does_one_whose_name_is_kept_by_a_key_above_it` failed before.
It costs no byte. An honest key says that only to a device that has fallen.

It broke the rule that a refusal counts only if revocations bear it out. The simulator's `Lapse` failed in `--resuming` seed 41, which CI runs, and in seeds 7301781 (`--bulletins`) and 7302653 (`--at-home`). The device's refusals there looked right, so the judge would have had to learn a new excuse, and no time was left for a check of one.

**Even with it,** the bug stays open for any other refuser, by the two histories above. The device also answers again after a later meeting with a witness that has not heard, since it has no revocation to keep.

**An independent check** of the patch on real daemons had a tablet meet its sponsor, each dialing in turn. The sponsor was full, damaged, wiped, put back, partial, on 0.2.0 or 0.1.0, or revoked after a handover. No answer ended. The refusal for a bare name was not run.

## The patch is applied

A refusal without proof now ends a device's agreements if it comes from a key above it on a live chain. The patch's file is gone. One condition was added: a peer of another protocol version refuses everybody in that form, so its refusal does not count.

Both of the simulator's judges allow an answer to end after such a refusal, and after no other. They check for themselves that the sender is above the device. The three seeds named above pass.
`nor_does_one_whose_name_is_kept_by_a_key_above_it` fails without the fix. The marked test is for a refuser of another team, which the two histories above cover.
