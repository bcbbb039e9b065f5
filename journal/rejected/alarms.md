# Rejected: an alarm when a revocation has no room

There was no model. Each form was **built and run**, in a prototype of [the home](../decisions/home.md) on `867e3b94`, against the existing fault tests and some new ones.

## The problem

The home has a fixed size, shared down the tree. On a full disk a stolen admin can use up its share, and the next revocation there cannot be kept. The device must still never say yes for that key.
Release 0.1.0 had several tiers of overflow for this, in a spare that with the second copy [bred 49 bugs](../decisions/not-converging.md).

## The design

Record only *that* a revocation was dropped. Under this alarm a device answers nothing and is no witness, also after a restart.
It looked cheap, since a device on a full disk already refuses every question about a team (*reasoned*).

## How it was tried

The first prototype's home had 1 MiB, or about 4,800 revocations, of which a team got a quarter. The tests fill the disk, let a thief use up the room, and have a carrier bring an honest revocation. Then they restart the device or let it meet others, and ask about that key and about honest ones.

## What broke

| the alarm covers | and ends when | outcome |
| --- | --- | --- |
| the device | it has caught up again | A wrong yes in two tests. The next witnesses had not heard |
| the device | its operator says that the revocation was handed in again | No wrong yes, but six tests lost answers, and the dropped key still got meetings. One thief and a full disk silence a phone, which has no operator |
| one subtree | it has met the peers that it turned away | A wrong yes if the carrier comes back without the revocation, and on a peer after a handover. No other carrier can end it. It shuts out honest teammates, and two thieves widen it to other teams |

*Reasoned:* an alarm does not know which key it stands for. So it must cover too many, and cannot tell when the revocation has come.

## What was built instead

[The device keeps 8 bytes of the key](../decisions/home.md#when-a-revocation-has-no-room), and doubts that key alone until anyone brings its revocation. In the second prototype five of the six tests passed unchanged, and the sixth needed the simulator mended.
An alarm for the whole device remains as the last resort, such as when even the names overflow.
