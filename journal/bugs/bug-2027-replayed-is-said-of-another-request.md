# Bug 2027: `replayed` is said of a request that never counted

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Partly fixed.**

Two members answered one challenge. The second was told `replayed`, which means that an earlier try counted, so its sender took it for done. The verifier kept one bit for each challenge, and not what had spent it.

It now keeps a keyed 32-bit fingerprint of the signer, the team and the body. Any other request is told `expired`, whose cure is a new challenge. A list of the last few thousand requests was not built: a busy verifier would forget one within its two minutes.

`test_only_the_request_that_counted_is_called_replayed`, in `honest_refusals/test_read_rightly.py`, shows it. The cost is 4 bytes for each challenge in a page of 64 that has had a yes: at most 4 MiB, and nothing for strangers' calls.

A retry after two minutes was `expired` too, although its fingerprint was still there. The deadline now binds only a challenge that is unspent, which costs nothing. `a_retry_after_two_minutes_learns_that_it_counted` shows it.

**Open:** a retry after a restart, or a million further challenges, is `expired` although it counted, and a sender who then signs again has it carried out twice. To tell would take a record of every yes on disk. `docs/requests.md` now says so, and to put an id in the body. The marked test is beside the first.

An independent check read the fix and the checker's judge of `replayed`, which has no deadline either.

## `forgotten`

**Fixed.** The fault was the claim, not the forgetting. A challenge that the device cannot open, or that has left its window, now gets `forgotten`: an earlier try may have counted. `expired` is said only where the device knows that none has.

The marked test demanded `replayed` after a restart. That takes a synced write for each yes, and would still be wrong after a wipe. Its replacement demands `forgotten` both for the request that counted and for one that did not, and so never `expired`.
Three tests in the library that pinned `expired` for such challenges now pin `forgotten`. The history checker now rejects `expired` for a challenge of an earlier run, and `forgotten` for one of the same run. A second opinion agreed to that.

Cost: a sender that signs again on `expired` must learn the new reason, and until then stops after a verifier's restart.
