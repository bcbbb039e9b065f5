# Bug 12912: four new seeds of the simulator fail, each for a refusal

Status: open (cost). In 4 of 2,000 new seeds of the simulator, a device with a failing disk refused a question, and the judge found no cause for that. None gave a wrong answer.

**Found by** 500 seeds from 128000000 for each of the usual options, `--partial`, `--bulletins` and `--at-home`, on `3a1653dc`. All four are of `--at-home`.

| seed | complaint |
| --- | --- |
| 128000291 | `not_agreed` names the asked key itself, as after the digests of bug 7201 |
| 128000327, 128000403 | `fact_awaited` for a signer of whom no fact was declined, as in bug 12557 |
| 128000474 | A phone still refuses as `revocation_declined` at the end. The seed also meets bug 2603 |

Seed 127000714 failed the check of catching up on `013bff56`, and was not traced either.

**Cause.** Not traced. Either the product or the judges may be wrong, and the latest fixes may have bred them.

**Test.** None. A seed replays only on the same code.
