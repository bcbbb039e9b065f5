# Bug 2027: `replayed` is said of a request that never counted

Status: open (wrong answer). A signed request that is retried after a restart, or a million further challenges, is called `expired`, even if it counted.

**Found by** an independent check of the clients, on release 0.2.0. **Partly fixed.**

Two members answered one challenge. The second was told `replayed`, which means that an earlier try counted, so its sender took it for done. The verifier kept one bit for each challenge, and not what had spent it.

It now keeps a keyed 32-bit fingerprint of the signer, the team and the body. Any other request is told `expired`, whose cure is a new challenge. A list of the last few thousand requests was not built: a busy verifier would forget one within its two minutes.

`test_only_the_request_that_counted_is_called_replayed`, in `honest_refusals/test_read_rightly.py`, shows it. The cost is 4 bytes for each challenge in a page of 64 that has had a yes: at most 4 MiB, and nothing for strangers' calls.

A retry after two minutes was `expired` too, although its fingerprint was still there. The deadline now binds only a challenge that is unspent, which costs nothing. `a_retry_after_two_minutes_learns_that_it_counted` shows it.

**Open:** a retry after a restart, or a million further challenges, is `expired` although it counted, and a sender who then signs again has it carried out twice. To tell would take a record of every yes on disk. `docs/requests.md` now says so, and to put an id in the body. The marked test is beside the first.

An independent check read the fix and the checker's judge of `replayed`, which has no deadline either.
