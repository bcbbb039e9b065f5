# An independent check of the tools' fixes

It took the fixes of bugs 2014, 2021, 2024, 2041, 2044, 2045, 2047, 2066 and 2500 to 2503, on real programs at `03caa459`.

## What it found

| bugs | of the fix of | state |
| --- | --- | --- |
| 2551, 2552 | 2500, which bred them | fixed |
| 2550, 2553, 2554 | 2014, 2500 and 2041, which missed them | fixed |
| 2555, 2556 | 2041 and 2503, which missed them | open |

These held: ten scripts of the first finds, the lab's `demo`, reruns of `enroll`, `enroll-all` and `allowance raise`, a widened store under 0.2.0, audits after a provision, and short runs of both checkers. The strict one broke B7 only under limit C.

## The tests that were changed for bug 2501

| file | verdict |
| --- | --- |
| `consenting.rs` | It enrolled a known key unasked, which was the bug. It is now stricter. |
| `freshness.rs`, `test_cut_off_room.py` | Likewise wrong. They sign the same facts, and assert the same. |
| `signing.rs` | Only a literal changed. |
| `record/clients.py` | It skips one repeated request, which is now refused by design. The judge is unchanged. |
| `strict_check.py` | The judge is unchanged. The load is a little smaller: a sponsor that holds a key's revocation now refuses to enroll it again, and so does not revoke it again either. |

Both checkers' "key with two sponsors" was dead before that change, since `join` gives the copied folder a new key. A copy of `strict_check.py` that cuts the request off the copied `secret.key` does enroll one key twice. It found no violation in `second-sponsor`, `control-notice` and 30 seconds of the fleet. The checkers still lack that repair.
