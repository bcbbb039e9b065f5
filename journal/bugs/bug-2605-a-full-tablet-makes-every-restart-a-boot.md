# Bug 2605: one full tablet anywhere makes every restart count as a boot

Status: open (stall). If a stolen admin anywhere has filled her allowance, or over 60 stolen tablets have filled theirs, no meeting is complete. A new or booted device then treats every restart as a boot, and needs two witnesses each time. Revoke the stolen keys.

**Found by** an independent check of the core, on real daemons of 0.2.0. **Fixed for tablets.** It breaks promise 11. No answer is wrong.

A new or booted device has had a second word on every key. But a stolen tablet of another region has filled its allowance, so no meeting is complete. After each restart the device then refuses about its first witness as `unconfirmed`, and `never_restored` keeps no agreement. Revoking the tablet ends it.

`note_independent_witness` (`device/meet/catching_up.rs`) marks the seals only after a complete agreement.

To take an exhaustive agreement instead would let a thief call its own subtree full, and so end the wait with no word on the keys there. Those subtrees would have to stay suspects in the seal, which is a change of its format.

**An attempt** is in the patch beside this file: a meeting counts if it has agreed on all members, marks and orphans, whatever junk it left out. The test still failed. Probably a full subtree is cut out of an agreement in every tier, but that was not traced.

## A device's subtree holds no witness

The wait is about the keys on witnesses' chains, and those are admins and devices. A device's subtree holds only subkeys, and the device's own revocation lies outside it. So a finished meeting that has left out nothing but devices' subtrees has vouched for every such key (`covers_all_witnesses` in `freshness/independent_witness.rs`). That needs no change of format, and adds no refusal. The attempt above did fail because a subtree is left out in every tier.

**Left.** An admin's full subtree does hold such keys, and would have to stay suspect in the stamp. More than 60 full tablets are left out as one wider subtree.

**Tests.** `test_one_does_not_make_a_restart_count_as_a_boot` has lost its mark. `test_nor_does_a_region` is marked.
