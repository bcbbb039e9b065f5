# A newcomer reads the manual

The README and five pages, at `44c3519f`, were tried as a new user would, with the program of `0c221f11`. It was a model's reading, not a person's. The reader had seen neither the code nor the journal.

## Unclear sentences

A sentence counts as unclear if the reader could not state its meaning, or had to read it twice. A script counted the sentences by their closing punctuation, outside code blocks and headings, so those totals are approximate.

| page | sentences | unclear | rewritten |
| --- | --- | --- | --- |
| README | 131 | 16 | none in this check |
| tutorial | 62 | 2 | 2 |
| concepts | 84 | 7 | 7 |
| catching up | 100 | 17 | 17 |
| field guide | 330 | 16 | 15 |

The pages under `docs/` count the sentences that were still worth changing after a second reading. Nobody has read the rewritten sentences afresh.

- **One warning had come to say something else.** The field guide warned against being the only guardian "least of all of a root". [The decision](../decisions/bad-day-jobs.md) is about a root that *is* the only guardian, whose thief could revoke the whole fleet.
- **The guide's own commands come close to that.** "A root was lost" names the root depot as the only guardian of a coordinator, and later coordinators use the same invitation. The commands were left as they are.
- **"Cut off" has two meanings.** The heading "A depot that is cut off" means out of touch, and everywhere else the words mean below a revoked key. The section now says so.
- **One sentence is left:** upgrade a team's admins "not on the same day as all their guardians". No reason for it was found.
- "Catching up" was the hardest page. Its rules about witnesses gave the condition without the thief that it guards against.

In the README, the reader stumbled over:

- "A flood changes no answer", although a flood can turn a yes into a refusal, and "stops no work".
- "the other side had revoked", which may mean that it signed the revocation or that it holds it.
- "can keep only its own region", which reads as a limit.
- "How fast": "in turn with 0.1.0", the cells of the form "43; 53 ms", "sync" for `fsync` after it has meant a meeting, "beside live thieves", "meet only one target", and "packing".
- "Known issues": "only within a bound", "That warning", "below it, from more than eight sponsors", "hand in", "It takes a fleet", and "denies" against "refuse".

## The commands

Every line of the tutorial and of the README's "The picture, by hand" ran in a terminal and printed what the pages say, apart from keys and timings. The README's demo, its tests and its installation, and the field guide's commands, were not run.

## The architecture page

Every path on the page exists. Two walks through the code found these faults, which are now corrected.

| walk | fault |
| --- | --- |
| a revocation | Step 7 left out `meeting/opening/early.rs`, which reads the revocations before the announcement is whole, and did not name the worker's file. |
| | Step 8 left out `Host::deliver`, which had to be searched for, and `put_ahead`. |
| | Step 4 sends the reader to a table that says "home" and "seal", which the page did not explain. |
| a question | Step 1 said that the API arrives at `Device::is_allowed`. It never calls that: `answer_about` calls `verdict_at_hand`, and then `verdict`. |
| | "Every kind of question then goes through `Device::ask`" hid that `verify_request` can refuse before it. |
| | Step 4 left out that a cut-off key usually gets its no there too. |
| | Step 7 left out `dated`, which can still turn the yes into a refusal. |

## A small change

The task was to log the reason of each stale refusal once, whichever interface asked. The page led straight to `Device::ask`, with one file opened and no search, in under a minute. A wrapper around it passed `cargo check -p meetsync`, and was then reverted.

**A search showed that the place was not enough.** By the code, the line would appear twice for `GET /v1/allowed`, and not at all for `verify_request` on a device that may answer nothing. It would also appear for the questions that `status` asks of itself. The page now lists these cases.
