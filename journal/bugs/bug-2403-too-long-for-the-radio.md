# Bug 2403: a revocation that was too long for the radio was never sent

Status: fixed

**Found by** an independent check of a record of clients' requests. **Fixed.**

Four guardians revoked a coordinator. That takes 301 bytes, and the default radio has 256. Nothing was sent or logged, and a hearer went on saying yes.

**Cause.** `Broadcast` stopped the timer of whatever did not fit.

**Fix.** It goes in pieces (form 4), one in a turn, under the same fairness by subtree. A hearer's `Broadcast` joins them, and gives `Heard::Piece` until then. It holds 256 unfinished ones of at most about 1.5 KB.
Pieces are named by the hash of the whole, so those of different repeats add up. A thief in range can spoil or displace them, as it can jam.
A larger default would have helped only KISS modems that take it.

**Test.** `a_revocation_by_four_guardians_crosses_a_radio_that_it_does_not_fit`, and the fuzzer of datagrams. `news_is_sent_at_once_…` had demanded that a guardians' revocation of 171 bytes is not sent on a radio of 124, and no longer holds one.

**Cost.** A turn and 35 bytes for each piece. A hearer of 0.2.0 ignores them. A radio of under 40 bytes still cannot carry the longest.
