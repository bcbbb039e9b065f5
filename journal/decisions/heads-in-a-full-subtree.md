# How a device learns that a peer holds back rosters from a full subtree

## The problem

A meeting does not search a full subtree, so the peer sent its eight latest rosters blindly. If the device held those already, an older removal stayed behind without a trace. After a raise, another witness vouched for the team, and the member was allowed ([bug 11912](../bugs/bug-11912-a-sample-hides-a-held-back-removal.md)).

## The options

These were weighed by reading, and only the last was built.

| option | result |
| --- | --- |
| After any decline, vouch again only once the subtree has been agreed with room | A witness that lacks the removal too gives that agreement. It is the scene of the bug. |
| Wait for each peer with which the subtree was left out | It is sound, and would delete the samples. But it rests on a word: any stolen tablet says that it differs, and stops a region for a period after its raise. |
| Believe that word only beside some verified roster | An honest peer that holds one old removal brings none either. It looks just like the liar. |
| Use the pages of heads that go ahead of a backlog | They list the whole network, leave full subtrees out on purpose, and two whole devices never wait for them. |
| **Compare the heads of that subtree, and send the two ends of what is lacking** | Each wait rests on rosters that the device has verified and did lack. |

The wrong guess was that one rule could replace the samples, the inference from eight and the widening. The first two rows are that guess. The samples stay for peers of earlier releases, and for the rosters below a conflict.

## Why two rosters are enough

Addresses sort by chain, so every subtree is one range. The narrowest subtree that holds the first and the last lacking head holds all between them. A thief who brings only her own rosters stops only her own teams. To stop more, she needs other teams' rosters that the device lacks, as she did for a sample.

Counting only ends above the version in force was considered, against a thief who replays old rosters. It would drop an honest peer's outdated end, and with it the removals behind that end. And a device in a full region lacks current rosters far more often than old ones, so she would lose little.

## What it costs

The fingerprint goes with the message that ends the search, so equal heads cost no round trip. A device does not ask about a subtree in all of which it waits for that peer already. A thief can still have 8 KB named in each meeting, at its very end. The samples have always let her cause 64 KB there.
