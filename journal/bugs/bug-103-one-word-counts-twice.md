# Bug 103: one thief's word still counts twice

Status: fixed

**Found by:** an independent check of the fix of bug 17, with real processes.

## How it showed

A device that had held a thief's revocation lost both its copies. All that it heard afterwards came from the thief, and it said yes for the thief's key.

| | how | cause | |
| --- | --- | --- | --- |
| a | It met the thief, and a relay that had started from the thief's snapshot or bundle | `Hearsay` names only the witnesses that were met, and not a signer | fixed |
| b | It took an old snapshot, and met the thief and a fresh key that said that it only repeats the thief | Only catching up reads `Hearsay`. The wait for a second word does not | fixed |
| c | A wiped root took the thief's snapshot or bundle, which showed no other branch, and met the thief | A root's only neighbour was above suspicion, whoever had shown that it is the only one | fixed |
| d | It met the thief, and a fresh key that had met only the thief and then lost its seal, as on a full disk | A blank seal reads as "has had a second word" | fixed |

## Fix

For c: a snapshot or a bundle clears no key on its signer's chain, and now that holds for a root's only neighbour too (`above_suspicion`).

For the others:

- a: a fresh key keeps the signer's chain as what it repeats, and takes over what its first witness repeats. A device with no past says the signer's chain in its `Hearsay`, with a new `past`, until its wait ends.
- b: for a device that has only a snapshot or a bundle in place of its past, the keys that a witness repeats are suspects, and that witness is no second word on them. A fresh key takes no second word from such a device, which would get its own word back at the next meeting.
- d: the keys are kept in a second file too, `sources`, which is written only when they change. A device that cannot write it does not catch up.

## Test

`processes/witnesses/test_one_word.py`, whose eight tests of a to d failed without the fixes, as did two further ones of b. `comeback/hearsay.rs` has the library's side, and the cures.

## Tests that were replaced

An independent check read these: [see below](#the-independent-check-of-a-b-and-d).

| test | why | now |
| --- | --- | --- |
| the recorder's `get_confirmed` | One snapshot had to bring a whole fleet back, which is story a | If a round of meetings after a snapshot helps nobody, it does as the refusal advises, and declares that device current. The numbers of snapshots, and what is demanded of meetings before each, are the same |
| `checker/judge`: `must_be_confirmed_at`, `may_lack_independent_witness` | Any provisioned device was a second word about its signer | It need not be |
| `stories.py` | It took the refusal's advice only if all witnesses lay below the doubted key | Also if the others only repeat that key, and refuse about it themselves |
| the recorder's kit | It leaves out the seal, so that its devices are a fleet that has been running | It leaves out `sources` too |
| the simulator's `may_lack_independent_witness` | It knew only the witnesses' chains | For a device that started from a snapshot, also the keys that each repeated in their last meeting |

## What it cost

- A root that has lost its past, has only one branch, and takes a snapshot or a bundle from there, refuses about that branch until it is declared current.
- One snapshot no longer brings back a fleet whose confirmed devices all lie in one branch: that device must be declared current too. Wiped devices that all start from one snapshot refuse about its signer's chain, but for their own root, until one meets another witness or is declared current.
- Fresh keys refuse no more than before. One that has only had a snapshot confirms no wiped device about the signer until it has had a meeting outside the signer's branch.
- `Hearsay` has a fourth `past`, and is sent in more meetings. The new file takes three syncs whenever the keys change, which is a few times in a device's life.

## What is left

- Two fresh keys from the thief's snapshot that have met are a second word. Their twin is a fleet that starts from one stick, which could otherwise never confirm a wiped device (`two_fresh_keys_from_the_thiefs_snapshot_that_have_met`).
- A device that has only booted does not read `Hearsay`. Its twin is a team that has heard everything from one visitor, and would refuse after each boot.
- A message has room for 18 keys. A snapshot of the same machine noted no signer, until [bug 224](bug-224-a-snapshot-of-the-same-machine.md).
- [Bug 170](bug-170-a-signer-that-only-repeats.md) was left, and has been fixed since.

## The independent check of c

With real processes it held against a second snapshot and a second wipe. It broke if the root then lost its seal, which is d, and if it had [met the thief before the bundle](bug-172-a-bundle-after-a-meeting.md).

## The independent check of a, b and d

All at `cdeb40f1`, with real processes.

**Thieves.** A fresh or a wiped relay heard the thief by a meeting, a snapshot or a bundle. It then heard it again in each of those ways, compacted, lost its seal or lost its store. Of those 36 stories two gave a yes: [bug 196](bug-196-a-wipe-forgets-whose-word-it-was.md). A thief that writes its own `sources` got another: [bug 195](bug-195-a-thief-crowds-out-its-own-key.md). Snapshots of the same machine were not tried.

**Honest fleets.** 117 random fleets of two to seven devices, with one root or three, started from meetings, snapshots and bundles. All but one device could then be wiped. All were restarted, and then lost their seals, which stood in for a boot. After each stage the refusals' advice was followed, and every device then answered about every other: no stage took more than two cures, and a restart none. Nine new fleets, whose root stayed away, needed one `declare-current`. `stories.py` had no fault in 23 stories, but none of them needed its cure, which has still not run.

**The file.** An outdated `sources` costs one more `declare-current` after a boot. A fresh key that cannot write it stays `not_caught_up`, which does not name the cause, and catches up once it can.

**The replaced tests** were read, and no fault was planted.

- The kit, `stories.py` and the simulator's `may_lack_independent_witness` excuse no more than the rule does.
- **The recorder and the judge are less strict than the rule.** The recorder declares a provisioned device current even if its second copy was whole, and notes no event, so the judge checks only the decision to provision. The judge's `sources` also holds for such a device, and after the declaration. So they would not notice if a snapshot alone made no second word of a device with a whole second copy. `WholeSecondCopy` in `test_one_word.py` now demands that. Both apply only after the provisioning at a run's end. A later check read the recorder again, and agrees: it declares a device current only after a round of meetings that helped nobody, and only one that it has just provisioned.
