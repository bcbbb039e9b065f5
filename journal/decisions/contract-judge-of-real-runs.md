# A judge of real runs that knows only the contract

## The problem

The history checker followed the documents, and those described the design: a spare of 256, seals, second words. So each fix needed a change to the judge, which then shared its blind spots, and it could not guard a redesign.

## The options

| option | why not, or why |
| --- | --- |
| Strip the excuses from the present judge | It also checks what only the documents promise, such as events, cursors and replays. Those checks are worth keeping, and need their mechanisms |
| A second judge that shares nothing | The reading of the record and the trust rules are 500 lines, and have no mechanism in them. A copy would only be a second place for a slip |
| **A second judge over the same reading** | It takes over the checks that need no mechanism (valid facts, verdicts, finished meetings, exports, the ending), and has its own for keeping, witnesses and refusals |

## What it catches

The tests have 180 doctored replies that the present judge catches. The contract's judge catches 118. The other 62 break no line of the contract, and `test_contract.py` lists them by kind: events, cursors, replays, what outsiders get, the witness that an answer names, single refusals with a reason that may be true, and limits A and B. That is why the present judge stays.

Two of those kinds deserve a second look, since they are yeses. A yes after a disk has declined the revocation falls under limit A, and a roster from a meeting that was cut does too. The design promises more in both cases, and the present judge holds it to that.

## Refusals

In a minute of faults on ten daemons of `867e3b94`, with a period of 3 s, 3,640 of 12,304 questions were refused. Of the 2,434 that followed a finished meeting with a witness, 175 were (7%). The bound of one half is far from that on purpose: it is there for a device that refuses everything with a plausible reason, and each reason is also held to its meaning.

## Wrong guesses

- The first version took a key for known to be cut off if all its enrollments in the whole record were. The device may never have heard of it, and is then right to refuse.
- It looked for a silent loss only in a sound run. A device that never reports the damage has no listing in the damaged run, so the loss shows only at the next start, and must then count against the run before.
- It counted only complete meetings as owing an answer, and so missed every refusal beside a thief's full subtree.
