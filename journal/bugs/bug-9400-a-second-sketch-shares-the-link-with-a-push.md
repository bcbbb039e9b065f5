# Bug 9400: beside a flood, the taker's second sketch shares the link with the revocations that it lacks

Status: fixed.

No answer is wrong, and nothing is lost. As soon as the handshake is done, the carrier pushes what the taker's filter lacks. The taker sends about 1 KB at the same moment: its second sketch, a probe and a few senior revocations. Both directions share the link.

The taker could hold those back until the push has come. But it cannot be sure that one will come, so that needs a timer, and a revocation that is hidden in a crowd would wait half a round trip longer.

## The fix

The carrier now [solves the taker's short sketch](../decisions/solving-the-short-sketch.md), and so seldom needs a second one. A taker whose tally is three or more behind therefore sends its second sketch only in answer to the carrier's, which needs no timer. Senior revocations go only from within the crowds.

The test is `around_crowds::the_takers_second_sketch_does_not_hold_up_a_burst`. No refusal is added. If the carrier cannot solve the sketch, revocations that are too old for the filter take 3.1 round trips in place of 2.5. A carrier of 0.3.0 never solves it.
