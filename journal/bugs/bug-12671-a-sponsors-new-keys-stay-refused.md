# Bug 12671: a sponsor's new keys stay refused after all her revocations have come

Status: open (stop). A device has no room in a subtree, and a peer shows it over 512 revoked keys of one sponsor there that it lacks. It then refuses that sponsor's new keys as `fact_awaited` without a time limit, even after a raise has let all those revocations in. Let the device finish a meeting with each peer that had them, or import them, and then run `declare-current --handed-in-again`.

It was bred by [the search for keys](../decisions/searching-for-keys.md), whose record names it as a cost. Release 0.3.0 answers after one period, but then also trusts the revoked keys whose revocations have not come.

**Found by** an independent check of meetings, on real daemons, with 600 keys and no thief. With 400 keys there is no refusal.

**Cause.** A device keeps 256 such revocations, and the names of 256 more. Beyond that it forgets the names, and waits for any key of that sponsor. From then on it neither searches that sponsor's keys nor notes other peers' reports of them. So nothing that it holds later shows that it has all that the wait stands for.

**Options.** These were weighed by reading, and none was built.

| option | why not |
| --- | --- |
| End the wait with an agreement on those markers | The peer may never have had them, or may have [lost them](bug-12670-a-wiped-carrier-ends-a-wait.md). That is a wrong yes |
| End it once the device has as many markers there as it has seen | Other revoked keys of that sponsor make up the count |
| End it once the revocations that it has verified are held | It stopped fetching after about 512, and the peer may have thousands |
| End it once the device's markers have each version that was reported | That is sound only if it also covers the revocations that came with no report. The list's file has no place for versions, and one further revocation makes them differ for good |
| Keep more names | It only moves the bound, and a thief fills the list and has more fetched |

**Tests.** In `meetings/same_facts/no_room/key_search.rs`, the marked `a_sponsors_new_key_is_trusted_once_all_her_declined_revocations_have_come`, and `the_declaration_that_the_refusal_names_ends_it`.
