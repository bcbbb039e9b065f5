# Bug 4523: an answer ended in a meeting with a lying witness

Status: fixed

**Found by** the simulator, `--at-home --seed 4200009859`. **The judge was wrong.** No fix of the product bred it.

In its first meeting after a power cut, a device answered about a root's key. Later in that meeting it refused the same question as `not_agreed`.

**Cause.** The liar took back all that it had agreed (`LeftOut(Changed)` for the whole network). The trace hid that, since it shows what a liar's device meant to say. The judge allows an only witness to take back its word, under limit B. But it counted a meeting from before the power cut as a second witness, although no agreement outlasts one.

**Fix.** That rule looks only at the meetings since the last loss of power. The product is unchanged.

**Test.** `sound_fleets_that_the_judges_once_blamed` has the seed.

An independent reading found that the judge's change holds only under the conditions above.
