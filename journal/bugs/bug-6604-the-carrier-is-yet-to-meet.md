# Bug 6604: the driver who brought a revocation is "yet to meet"

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

A meeting's proof covered only the revocations that were held when the link came up. So a depot listed the driver who had just brought one as yet to meet, and its signer too.

**Fix.** A meeting notes the first three parts of the log that its peer's facts filled. A revocation that lies there is one that the peer holds. The parts go at the end of the proof's slot in the file `reach`, where an older slot has zeros. Release 077a285c takes a slot with such parts for another log's, and so claims less.

| option | result |
| --- | --- |
| Let the proof cover the log as it is at the meeting's end | Rejected. Another meeting can store a revocation after the span was agreed, and the peer would be said to have it |
| Count the signer as reached | Rejected. The signer of a paper does not hold it in force, and nothing in the fact shows that it was one |
| Name the signer apart, as `unmet_signer` | Chosen |

A meeting that is cut before it agrees on any revocations leaves no proof, as before. A revocation beyond the three parts counts from the next meeting on.

The tests are `the_peer_that_brings_a_revocation_has_it_…` in `revocations_cross/reach.rs`, and `Looking` in `nothing_unasked/test_true_statements.py`.
