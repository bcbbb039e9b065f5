# Bug 2605: one full tablet anywhere makes every restart count as a boot

Status: open (stall). If a stolen tablet anywhere has filled its allowance, no meeting is complete. A new or booted device then treats every restart as a boot, and needs two witnesses each time. Revoke the tablet.

**Found by** an independent check of the core, on real daemons of 0.2.0. **Open.** It breaks promise 11. No answer is wrong.

A new or booted device has had a second word on every key. But a stolen tablet of another region has filled its allowance, so no meeting is complete. After each restart the device then refuses about its first witness as `unconfirmed`, and `never_restored` keeps no agreement. Revoking the tablet ends it.

`note_independent_witness` (`device/meet/catching_up.rs`) marks the seals only after a complete agreement.

To take an exhaustive agreement instead would let a thief call its own subtree full, and so end the wait with no word on the keys there. Those subtrees would have to stay suspects in the seal, which is a change of its format.

The marked test is `test_one_does_not_make_a_restart_count_as_a_boot`.

**An attempt** is in the patch beside this file: a meeting counts if it has agreed on all members, marks and orphans, whatever junk it left out. The test still failed. Probably a full subtree is cut out of an agreement in every tier, but that was not traced.
