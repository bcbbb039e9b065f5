# A second reading of the tests, judges and promises that changed before release 0.4.0

This covers the changes from `cc75889c` to `c467e5f7`. The verdicts are model-labelled, by a model that wrote none of the changes. They come from reading the product's code and the manual. No Rust was built and no seed was replayed. The two narrowed Python judges passed their unit tests, and raised no new alarm on kept records of real runs. Nobody else has read those two narrowings.

No limit, timing or workload of a test has changed, but for the simulator's further meetings below. One change had hidden a fault of the product, which is now [bug 13400](../bugs/bug-13400-giving-up-a-roster-forgets-revoked-names.md).

| where | change | verdict | reason |
| --- | --- | --- | --- |
| simulator | The operator gives up no lost roster while a key is refused as `revocation_declined` | **Avoids a fault, now filed** | The old operator followed the refusal's own advice, and the device then trusted a revoked key. The new one is right to avoid that, but a person may not. This is bug 13400 |
| simulator | The operator hands in revocations that came with a failed write | **Accepted, for an open bug** | The product does need a person, against promise 10. The contract's judge counts it as bug 1341, whose line for users now names failing disks too |
| simulator | The operator gives up a lost rival of the roster in force | **Accepted. Looser on purpose** | It is the cost of bug 13306, whose old behaviour was a wrong yes. The rule also covers a lost roster with the very list in force, for which only a test of the library demands an answer. A further roster that is no higher, or that falls, no longer spares the operator, and promise 10 should say so |
| simulator | An unconfirmed device with more full subtrees than `left_out` may say yes on its own root's word | **Accepted, and loose** | `catch_up` exempts the own root, and leaves the top of a skipped subtree unconfirmed. So that yes is by the manual. The judge does not know which top that is, so it would miss a yes below it, as it already did for a subtree that is full at the witness. The contract's judge is unchanged |
| simulator | Both judges skip `no_room` for 10 s after a write that the simulator has held up | **Accepted, and a little wide** | `DiskWatch::holds_up` has that rule, but only for an intake that began before the disk went on. The excuse also outlasts a restart, which the watch does not. It skips no answer, and is counted |
| simulator | A short digest is taken back only on arrival, and not in a meeting with a fault | **Accepted, and a little wide** | A device cannot act on what it has not read. But a meeting that times out has read all that came, so `Fault::Link` need not count. It allows only refusals below that peer |
| simulator | Revocations count as given during damage if the call began with an unreadable store (bug 9902) | Accepted | The import came inside the repair. It needs a tiny write-ahead log, and allows a refusal or an operator, never a yes |
| simulator | A failed write for lack of room, or harm to the second disk's copy, can cost the list of awaited facts | Accepted. Narrower on the whole | The library then waits (bug 11913). The excuse now needs a recent cause, and expires |
| simulator | An admin is awaited with her declined signer, and a device may wait between named heads | Accepted | Both are rules of the library for a full subtree. The second excuse never expires, like those beside it. Both allow only refusals |
| simulator | `not_agreed` after a complete meeting, if a meeting beside it has called the key revoked | Accepted | Only a peer above that key counts, and it could revoke the key |
| simulator | A new device's lapse to `not_caught_up` counts as limit E | Accepted | Every chain of the key must lie in a full subtree. The truth of the reason is still judged |
| simulator | A roster that was acknowledged while the device could not list may be awaited | Accepted | It holds only while the roster is not held. The roster is still owed as before |
| simulator | A failed read may end answers although the facts were held | Accepted | The device cannot know what it could not unpack. It still takes a failed read |
| simulator | The operator's second visit earns further meetings | Accepted. Looser on purpose | The first visit has the same formula, which follows from the caps. It gives none with the usual caps |
| simulator | `facts_missed` needs a narrower cause, and a refusal that names a team is for a roster | Accepted | The first is stricter. The second withholds a declaration that was not called for |
| simulator | The jamming liar spoils a short sketch's first cell, and no longer its further revocations | Accepted | That liar must be harmless, and a garbled revocation is not. The offset agrees with `docs/protocol.md`. The garbling liar still reaches those bytes, and no judge has changed |
| simulator | Bug 10402's marked test is a script in place of a seed | Accepted | It expects the same words, and no longer depends on one seed's story |
| strict check | A partial meeting that the recorder has cut owes nothing in the subtrees that it names | **Narrowed** | The old judge contradicted `docs/api.md`. But the new one compared no answers at all after such a meeting. It now skips a pair only if a fact about that very key or team lies in those subtrees, on one side alone |
| history checker | A partial witness counts for other scopes only once it has had all heads (bug 13001) | **Narrowed, and still loose** | The library has that rule. But the judge ignored every meeting that left a full subtree, although a flood must hold up only its own heads. Such a meeting now counts. In the kept records the rule still sets aside about half of the look-ups of a partial witness, since no status shows that state. It allows only refusals |
| history checker | The short real run lets findings of bug 4201 pass | **Accepted. Looser on purpose** | The fault is the product's and is open, the judge still fails it, and a marked test shows it. In the real runs the allowance that was full was an admin's above the member, which the line for users now says |
| history checker | A sponsor's report also explains a refusal to sign (bug 13000) | Accepted | Signing needs a yes for the own key. All other conditions stay |
| history checker | `not_kept` after a compaction has dropped a cut-off signer (bug 13003) | Accepted | It needs a revoked key above the signer, so the refused fact is cut off too. Nothing acknowledged is lost, and revocations are excepted |
| history checker | A sibling's refusal needs two differing keys, and two true stories gain a second revoked key | Accepted. Stricter | The stories with one key have become lies that must be caught |
| recorders | The ballast is on unless a disk gets filled, and backups and flips skip its files. `declare-current` runs with the device's own program | Accepted | Those files did not exist in such runs before, so each fault hits what it hit. No run damages a ballast |
| library | `it_ends_with_the_roster_or_with_any_version_as_high` gives the lost list in place of a rival | Accepted | The old case put a removed member back, against promise 5 (bug 13306). A new test demands the refusal for that very rival |
| library | The tests of bugs 12906 and 12672 lose their marks | Accepted | Their bodies are unchanged, and the rest of bug 12672 has a new marked test |
| processes | The previous release is 0.3.0, and `test_true_reasons.py` gains an assertion | Accepted | Every old assertion still runs against 0.2.0, and bug 10403 keeps its mark there |
| promises | The README names the exceptions to three guarantees, and limits E and H count as known issues | Accepted | The twelve promises are unchanged. Naming an exception fixes nothing, and each stays a bug |

## Later changes

Two further readers took what came after that.

| commit | change | verdict |
| --- | --- | --- |
| `6d5c5418` | Two Python judges | They only narrow excuses. |
| `551d4e9c` | Both judges allow the refusal of a team whose roster's signer was reported | Right. They also excuse it where an unreported admin has signed the same list, which only a Rust test checks. |
| `a350ea20` | The judge allows a wait beside a rival | [A little wider than the product's rule](../bugs/bug-13317-the-judge-rejects-a-wait-beside-a-rival.md). |
| `a350ea20` | A test's mark names bug 13, since bug 481 is fixed | Its body is unchanged. |
