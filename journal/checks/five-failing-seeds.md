# Five failing seeds, traced

[An independent check](check-of-the-overtaking.md#simulator) left four seeds failing, and bug 4000 left one. All five still failed at 200166c0. None shows a wrong answer. `tests/sim/open_seeds.rs` has those that pass.

| seed | at fault | who has checked the change |
| --- | --- | --- |
| 7201008 `--bulletins` | the contract's judge | **only its author** |
| 7200041 `--bulletins` | the order of two steps in the simulator | a second reader |
| 7210110 and 7220024 `--behind` | the design's judge | **only its author** |
| 7003823 `--at-home` | the product: [bug 4000](../bugs/bug-4000-a-lost-seal-and-a-kill.md) | no judge was changed |

## 7201008: a subtree that is full at the witness

The device `north` was wiped, and then met `admin-a`, whose allowances are less than a quarter of its own. `admin-a` declined facts in one admin's subtree and named it as full, so the meeting left that subtree out. All else was agreed. `north` then answered yes about its own key, which was right. It lacked one fact of an unknown kind in that subtree.

**Why the device is right.** If catching up needed a subtree that is full at the witness, one stolen admin could keep every wiped device from answering about anybody, which breaks promise 11. The device has no agreement on that subtree, so the meeting supports no answer that depends on it. The same judge's `check_crossed` already excuses a subtree that is full on either side, and so does the design's judge. Only `has_caught_up` measured by the device's own allowances alone.

**The change.** `has_caught_up` also excuses, under limit E, a lacked fact in a subtree that is full by that witness's allowances. The judge measures that itself, from the facts and the settings, and does not take the witness's word. A lacked revocation gets no new excuse. Every answer is still held against all that its witnesses knew, so a yes for a key that they had revoked, a roster older than theirs, or a denial of a key that they knew still fails a seed.

**It accepts more than before,** namely this case. A reader should ask whether limit E covers it. The other way out is to let a subtree that is full on one side still cross to the other. That would bring this fact, but not those that the witness has declined, so the device would know no more about the subtree's completeness.

## 7200041: the note of a refusal came after the questions

The proposed patch moved one block ahead of `node.call`, and was read again before it was applied. Its condition is the same: a key above the device, on a live chain, has sent a refusal without proof. That is noted when the message is sent, and the block then runs at every later call of that session. So the excuse now begins within the call that handles the refusal, and not just after it. It excuses only refusals, and never an answer. It also runs if the device dies in that call, when its answers end anyway. **It is right.**

## 7210110 and 7220024: the judge read `Agreed` too late

A leader agrees on a span, and returns the bytes that say so, in one call of `transmit`. The simulator asks its questions after every call, and only then reads the bytes. So an answer on rosters that had just been agreed seemed to rest on heads.

If an answer would fail `check_heads` while the device is in such a call, the verdict now waits until those very bytes are read. They must contain an `Agreed` for that admin's rosters of that team, or the seed fails as before. The evidence is the same, and no other call or later message counts. The planted bugs of the heads were not run again.
