# Bug 11007: a second sponsor voided the warning of a cut meeting

Status: fixed.

**Found by** an independent check of handovers on real daemons. A coordinator with a standing deputy had revoked 200 tablets, and named them to a depot before the link broke. The depot allowed 167 to 189 of them. Without the deputy it refused those that had not crossed.

**Cause.** A revocation ends a key, but the report was kept for one chain. The answer took the key's other grant, through the deputy.

**Fix.** A report now stops every grant whose chain has a key that the report stands for, under any of that key's sponsors. The reporting peer could revoke that key anyway. The first version left roots out, since no sponsor can revoke one. A second reader showed that to be needless: no root can be enrolled.

**Test.** `a_reported_key_gets_no_yes_through_a_second_sponsor_above_it`.

**Cost.** While a report is newer than the agreement, a question looks up the grants of each key on its chain. The refusals that it adds are those that a key with one sponsor already got.
