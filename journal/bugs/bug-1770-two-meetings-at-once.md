# Bug 1770: a device that is filled in one meeting leaves honest facts out of another

**Found by** [an independent check](../last-check-of-0.2.0.md), in the strict fleet with `--phones`. **Partly fixed.** No answer is wrong, and nothing is lost. Release 0.1.0 does it too.

| seconds | what the record shows |
| --- | --- |
| 170.4 | A tablet is wiped. It starts, and enrolls four subkeys |
| 171.62 to 172.16 | The root, which is no witness just then, sends it 1,922 facts. The tablet then has the revocations of 183 enrolled keys |
| 171.64 to 172.27 | It calls a depot. That meeting is `partial`, with "too much changed during the meeting; meet it again", and names three honest devices' subtrees, among them the tablet's and the depot's |
| until 174.5 | The depot lacks those four enrollments, and the tablet one of the depot's. All five were held at link-up. The tablet refuses as `not_caught_up` |
| 175.0 | Each has had one complete meeting, and has them. The tablet answers |

## The cause

Enrollments of revoked keys that come from elsewhere during a meeting are **late facts**, and must be sent out of turn. Beyond `Caps::late_facts`, which is 128, `LateFacts::may_send` leaves the busiest subtree out for the rest of that meeting, with whatever else differed there.
A wiped device that meets two peers at once passes that with honest work alone. The record does not show the messages, so we staged it, without `never_restored`:
a depot enrolls 300 subkeys and revokes some, a wiped tablet calls it over a slow link, and 0.7 s later the root fills the tablet. The depot has one fact that the root lacks.

| revoked subkeys | `215e0d4c`, three times | 0.1.0, three times |
| --- | --- | --- |
| 120 | complete | complete |
| 140 | partial; the fact crossed | complete |
| 300 | partial; **the fact stayed behind** | the same |

No revoked key got a yes, and the next meeting was complete all 18 times. Both releases have the same cap. Why they differ at 140 was not traced.

## Why it stays open

The report's reason is true and its cure works, so it breaks none of [the twelve promises](../../docs/promises.md). The contract's judge allows such meetings, and the five fleets of the same check had 14.
The strict check asks for more: under B10, a partial meeting may leave honest facts behind only in a full subtree. So its fleet can fail, with or without `--phones`, as one of these two did. That rule stands, and the run was not repeated.

A further sweep in the same meeting would need a new message: both sides keep the subtree out until the end, and the peer has withdrawn its agreement there.

## What is fixed

The schedule now takes the report's advice. It counts such a meeting as broken, so it dials again after 2 s, outside the routine budget, and what the peer was owed stays owed. The meeting itself still ends as partial.
`revocations_cross/meanwhile.rs` has a test of the first, and a marked test of the second.

## In five fleets on `2d3048cc`

`scripts/check-promises` reported nine such meetings, in `plain`, `mixed`, `full`, `phones_mixed` and `phones_full`. In each, a side that had started at most 3 s before gained 253 to 670 enrollments of revoked keys between its listings around the meeting. So all nine pass the cap of 128.
