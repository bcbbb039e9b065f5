# Bug 9400: beside a flood, the taker's second sketch shares the link with the revocations that it lacks

Status: open (stall). Beside a flood, a burst of 15 or more revocations takes about 0.1 round trips longer on the standard link than it need, so 25 take 2.01. Nothing needs to be done about it.

No answer is wrong, and nothing is lost. As soon as the handshake is done, the carrier pushes what the taker's filter lacks. The taker sends about 1 KB at the same moment: its second sketch, a probe and a few senior revocations. Both directions share the link.

The taker could hold those back until the push has come. But it cannot be sure that one will come, so that needs a timer, and a revocation that is hidden in a crowd would wait half a round trip longer.
