# A check of the fixes that the seeds led to, and of seven judges

Its author wrote none of them.

## On real daemons

[Bug 4370](../bugs/bug-4370-a-dead-enrollment-keeps-a-revocation-quiet.md) shows on `2d3048cc` in both orders, and no longer does. That holds after a kill, a compaction, a wipe or provisioning from the carrier, in a bundle, and for a partial peer or one of 0.2.0. Bugs [4480](../bugs/bug-4480-a-restored-revocation-stays-behind.md) and [4481](../bugs/bug-4481-provisioning-spreads-planted-revocations.md) are older.

For [bug 4371](../bugs/bug-4371-a-session-calls-a-revoked-peer-admitted.md), a peer or its admin was revoked during a slow meeting, on either side. It was refused and did not get the next fact. With a second sponsor the meeting was complete. The program does not show `is_admitted` itself.

## The judges

| judge | verdict |
| --- | --- |
| Half a snapshot | Sound. Nothing was acknowledged, and it ends at the first reading |
| The only witness recants | Sound. No other key, and no honest meeting, may have counted |
| Quiet or listed | As strict. One demand takes the place of the other, on the same condition |
| A flood at home | Narrowed. The number grew with each failed call, also for the same flood, and never fell. A new flood now keeps of the old number only what other keys still need |
| An old record's payer | Narrowed: it ends when the store is replaced. It still holds after any compaction and any damage, without asking whether an old log was left |
| One more period | Narrowed. The period also ended refusals that had not been judged yet, and the sweep's complaint was dropped. Those are judged first now, and the fleet must agree again |
| Warnings | Narrowed. One `Lacks` from anyone excused a team's refusals for the whole seed, so a thief who spoilt other witnesses' word would have passed |

A roster that a witness lacks must now be live and not held. A key that was called revoked must be on a live chain of the key that is asked about, below that peer.
For the contract's judge a warning belongs to its meeting, and ends with the period. So it does with a whole meeting that did not lack the roster, or that began after the key was named. The design's judge still lets none expire, and relies on the other for that.
