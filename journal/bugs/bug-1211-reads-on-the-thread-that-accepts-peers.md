# Bug 1211: a question reads the disk on the thread that accepts peers

Status: fixed

Fixed. It was never released.

## What happened

The daemon gives a cached verdict [on the API's own thread](../decisions/starts-and-questions.md#caches), which also accepts peers. A list of conditions said when a verdict needs no read.
It asked about the key and the team. It left out the witness, the device's own key, awaited facts, and the search for suspects after a boot.
With a witness whose admin had enrolled it 200 times, the list said yes, and each question then took 412 steps in the index and 6 reads of the disk. With a root it took 4 steps.
So a slow disk could hold up every caller. A release of pending facts that began just after the test would have run on that thread too.

That was counted in the library. Three tries with real daemons and honest witnesses, at 3 million facts, showed no read on that thread.

## The fix

| option | why not |
| --- | --- |
| a longer list | It repeats the rules for a yes, and is wrong again when they change. The race stays |
| always change the thread | It triples the cost of a cached question |
| a thread for the API alone | A revocation that an operator hands in would still wait |
| **try the verdict with reads barred, and change the thread if that fails** | chosen |

Every search and read was counted in one function already, which now also fails on a thread that has barred them. So do reading the log in order, and the three jobs that a question may do first: releasing, taking back remnants and applying the home.
The list is deleted. Only an answer is taken from such a try, never a refusal.

A root, a device whose last witness is a root or has two enrollments, and one that still waits for a second word now always change the thread.

`a_verdict_at_hand_takes_no_read_whoever_the_witness_is` guards it.
