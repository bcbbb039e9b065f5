# Bug 5540: the pieces of a thief's huge fact made honest facts overdue

Status: fixed

**Found by** the saved flood `huge-facts-overdue`, when a new feature bit changed the meetings' salt. Its 300 honest facts took 2.02 s, against a limit of 2. With eight other salts they took 1.88 to 2.92 s. It was shown in the simulator only. **Fixed.**

**Cause.** The pieces of a long fact took turns with messages of short facts, and so had half of the link. A span is overdue once twice its expected bytes and a window have crossed. So it became overdue just before its last honest facts had left. Those were dropped from the queue, and the search found them again over a second later, beside the thieves' floods.

**Fix.** Two messages of short facts go between two pieces.

| tried, with the saved salt and four others | seconds |
| --- | --- |
| as it was | 1.93 to 2.92 |
| **two messages between pieces** | 0.69 to 0.73 |
| four, which slows long facts more | 0.62 to 0.64 |
| pieces of half the size | 0.67 to 1.70 |
| a whole tier is overdue sooner | 1.21 to 1.80 |
| the latest items are never named | 1.94 to 2.21 |
| a long fact is charged four times its size | 3.16 to 3.20 |

**Test.** `no_saved_case_breaks_a_contract_beyond_the_known_misses`, unchanged.

**Cost.** While short facts wait, a long one has a third of its sender's bytes instead of half. So beside a backlog or a flood, an honest long fact needs a meeting that is up to half as long again. No message changes.
