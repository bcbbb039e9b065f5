# The quiet wait: a lost roster is not given up while it would decide

## The problem

A device waited one period for a roster that its disk had lost or declined, and then answered from the older one. In one record of real daemons, 29 answers passed over a declined roster that way. [Bug 371](../bugs/bug-371-an-answer-before-the-remnants.md) had called that a limit.

## The options

| option | result |
| --- | --- |
| Keep only each signer's highest version in the second folder, and never answer below it | A prototype forgot a removal below conflicts. An upgrade would also have turned old names into lasting refusals. |
| Remove the timer | In a prototype the device never attested again, phones could not catch up on heads from it, and devices that caught up from it were no witnesses for other teams. Signing the same version again did not help. |
| **After a period, stop only this device's answers about that team** | It has none of those faults, and adds no sync. |

## The rule

After a period with room, a verified roster is given up only if the same or a higher version is in force. Otherwise its entry turns quiet. Peers are not told of it, and it withholds no attestation. It ends when the roster or such a version comes, when its chain is cut off, or by the operator's declaration.

## What a second reading changed

- The design let quiet entries give way before all others. A thief's flood on a full disk would then have pushed out an honest team's lost removal, with no gap. They now give way first only within their own subtree.
- A quiet entry does not stop the preview of a revocation, since revoking its signer is one of its cures.
- The declaration that ends waits for revocations does not end it. The one that closes the gap does.
- A partial device would have waited for good for a former head of another scope. [Bug 11108](../bugs/bug-11108-a-wiped-phone-awaits-a-former-head.md) ends that.

Since [bug 11013](../bugs/bug-11013-a-removal-that-a-full-subtree-declined-is-given-up.md), the rule also covers the rosters that a full subtree has declined.

## What it costs

- Promise 10 has a further case that needs a person.
- The second folder still names a roster that was given up. So a later wipe awaits it again, unless its team has signed since.
- The entries are not indexed by team. A question goes through the list in memory, and the review after a meeting looks each entry up. With thousands of rosters lost for good, that cost now stays. It was not measured.

## No version ends the wait for good

The first rule gave a roster up once a version as high was in force. That gave two wrong yeses, [bugs 13305 and 13306](../bugs/bug-13305-a-lost-removal-behind-a-version-that-falls.md). Now every verified roster turns quiet, and each question decides whether it matters.
