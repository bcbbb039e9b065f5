# Bug 4504: an answer ended as unconfirmed in a meeting with a further witness

Status: fixed

**Found by** the simulator, `--seed 4200011084`. **The judge was wrong.** No fix of the product bred it.

A device with small allowances answered about a key that is enrolled below two roots. With the same facts, it then refused as `Unconfirmed`.

**Cause.** The key's first chain lacked a second word all along, and the answer rested on the second chain. Then the device declined facts in a full subtree on that chain, which ends its agreement there: limit E. A refusal gives the first chain's reason. That is true, and its cure works. But the judge knew limit E only by a reason that names the full subtree.

**Fix.** The judge also counts it under limit E if the key has live chains outside the unconfirmed branch, and each lies in a full subtree. The product is unchanged.

**Test.** `sound_fleets_that_the_judges_once_blamed` has the seed.

An independent reading found that the judge's change holds only under the conditions above.
