# A check of the last five rules before release 0.3.0

An independent reader went through five rules that had landed within one hour, and tested them together. All runs were library tests in virtual time. No real process of release 0.2.0 took part: such a peer was played by hand, or by a build that ignored the newer messages.

## Found

| rule | fault | outcome |
| --- | --- | --- |
| [The short sketch](../decisions/the-second-flight.md) | The first four revocations waited for the announcement's tag. If the link went silent or garbled the rest, the meeting failed first, and all four were lost. Only a link that was closed kept them | Fixed. They are taken when the meeting ends, however it ends. After silence that is still up to 10 s later than without the rule |
| The same | A carrier counted its further six revocations as sent, also to a peer of release 0.2.0, which cannot read them. That peer got 4 of the latest 10 unasked | Fixed. It gets all 10 |
| [The wait after release 0.2.0](../decisions/uncompared-heads.md) | A failed write of the manifest was never tried again, so a restart lost the wait long after the disk had recovered | Fixed. [Bug 10801](../bugs/bug-10801-a-wait-that-was-never-written.md) is left, for a disk that fails until the restart |
| [Heads first](../decisions/heads-first.md) | Meetings that are too short for the heads each begin them anew, and hold the facts back. A difference that took 3 meetings took 22, or did not end in 30 | [Fixed](../bugs/bug-10800-heads-take-every-short-meeting.md). It takes 5 to 9 |
| An earlier one | A partial device that dials drops history that new admins make it keep | [Bug 10802](../bugs/bug-10802-history-ahead-of-the-members.md) |

Each has a test that failed before its fix, or is marked.

## Held, in tests

- **Removals beside heads.** Two whole devices, each with up to 200 removals, ended complete and equal on the weak and the poor link, in both roles. So they did when either side or both ignored heads and removals, as release 0.2.0 does.
- **A subkey's revocation beside heads.** In 16 cases it came between 1.3 s sooner and 0.3 s later than without heads.
- **The wait.** A question of the old peer at any of the first eight flights of a meeting with a whole witness keeps that meeting from counting. A restart keeps the wait, and keeps its end.
- **Caps.** `MOST_PORTIONS`, `MOST_SPARSE`, `FOUND_REMOVALS` and the filter's 32 keys now have tests that overflow them. The last two show only that nothing is lost. `MAX_WITHIN` had one for the receiver, and has none for the sender.

## Held, by reading only

- The outbox waits for a request for removals only after the peer's own names, which release 0.2.0 never sends. Meanwhile members' revocations and the answers to probes still leave.
- A removal whose signer has been revoked may be named, but is not sent.
- A lean device that asks for a superseded removal gives the peer the higher version in the same comparison of heads. It asks again only if that was cut.
- The rule about conflicts only takes support away, and only the team's own signers can set it off. It has no gap beyond those of [bug 10001](../bugs/bug-10001-a-removal-below-a-conflict.md). One more way to lose the agreement that it goes by is a restart after that witness was revoked.
- No length or number in a short sketch, a list of removals or an unasked list of heads can cause a panic.
- A trailer of the second copy does not bind entries of the same length, since each ends in its own checksum. But no stale entry can lie under a trailer that counts. A batch is appended only at the end that was checked, a cut is synced or else the file is rewritten, and the one append that checks nothing has a checkpoint that matches no store.

## Two changed tests

- `one_that_a_phone_drops_ahead_of_the_members_is_sent_again_once_it_is_kept` had lost one of its two roles. That role does fail without the naming of removals too. It is back as the marked test of bug 10802.
- `only_the_removals_that_were_named_are_sent` is as strict as before. It keeps the cap of 48 and all three requests, and adds the cap of 12 for a region.

## Not checked

Real threads and processes, the unasked pages of a partial device in repeated short meetings, and a search for floods against the short sketch.
