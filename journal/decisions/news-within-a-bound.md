# News crosses within a bound

## The problem

Independent checks showed seven ways in which a daemon kept a revocation or a roster from a peer in range, or left its budget: bugs [2061](../bugs/bug-2061-a-flood-holds-up-later-facts.md) to 2065, 2067 and 2022. The schedule assumed that a try ends in seconds, and forgot what it was for. The simulator does not run the schedule, so it saw none of them.

## The design

[The manual](../../docs/daemon.md#how-soon-news-crosses) has the bound.

- **A debt** for each address. A round, a start or the longest wait makes one, and no announcement does. It ends when a later meeting finishes or reaches its limit of bytes, or its tries have moved 128 KiB.
- **Hanging up,** if the peer is owed later news, after `meet_every`, or for a try that has no place. The second also covers what no round does: a depot that cannot call, news beyond its quota, and freshness.
- **Patience.** A meeting is left alone for 5 s from its admission. That doubles after a hang-up that moved little, and halves after one that moved eight facts and 128 KiB.
- **A rumor** that is still being told after 5 s goes to all. It went on only when a try ended, so two long meetings stopped it.

## What was weighed and not built

| option | why not |
| --- | --- |
| Always double the patience | A thief's 16 rounds during its own flood would raise it to the flood's length |
| Count the age from dialing | At 1,200 baud a second revocation would cut the opening that carries the first |
| End a debt after three failures | A relay that is down for 15 s would cost a metered peer hours, which 0.2.0 did not. Doubling the wait costs about 15 tries a day |
| Dial beside the running meeting | Both would send the same backlog |
| Wait for a turn with the connection open | The peer gives up on a silent caller, so a long queue would fail every time |
| A new task in the bindings | Apps take any task that is not `Advertise` for `Dial`. With `began` the library hangs up itself, and an older app runs as before |

## Wrong guesses

- That a partial meeting has run to its end. One that is cut while only a flood is left is called partial too.
- That a call which proves no key may stay free. Seed 145 of the new test had 217 tries where its judge allows 106, on a metered link. Charging those to the budget for refusals left 131, so they are ordinary routine tries.

## What it costs

A handshake, a new search and the bytes in flight for each hang-up. Up to 192 KiB beyond a meter for each round. A peer that cuts every meeting gets about 15 tries for each round, where it had one every 2 s. The wire is unchanged, and 0.2.0 sees an ordinary cut.

## Tests

`transport/schedule/tests/histories` plays 200 seeded histories. We undid 25 parts of the design, or built a known trap in, one at a time. The histories caught 18, other tests three, and four passed. A further rule in the judge and three small tests now catch those. The daemon's own turns are only modelled there; `test_long_meetings.py` runs them.

A team of 13 daemons has 2,336 meetings and 8 MB a day, as before. With a peer of 0.2.0 and a flood, a roster crossed in 2.4 s, and a later meeting was complete.

## What it does not bound

- Bug [2304](../bugs/bug-2304-an-enrollment-waits-behind-its-sponsors.md).
- Patience counts both directions together. By reading, a short `meet_every` could keep cutting a large roster on a very slow uplink while a backlog comes down. That was not shown.
- An app that does not call `began`, or `admitted` in Rust, gets no hang-ups.
- A device that cannot call waits to be asked, as it does with no backlog.
- False announcements still delay a first meeting. False beacons can now also cut a Bluetooth meeting after 5 to 40 s, if both places are taken.
