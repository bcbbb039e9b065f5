# A lot for heavy teams

**A flood's spread is not throttled.** After [the ration](ration.md), a second rule was built and measured, and it fails in the same way. It holds back a flood that starts on one device, and makes matters worse against a thief who hands the flood out in pieces. [The patch](lot.patch) has the rule, and the example `spread` that made the figures in virtual time. It applies to bb997f42.

## The problem

Beside a live flood, three quarters of the bytes of a meeting on the standard link are junk, in the benchmark's row `late`. A side uses 275 ms of processor time, against 66 without the flood. Junk crosses because a meeting is only complete when both sides hold the same facts, and no device can tell junk from an honest surge.

## The rule

On a slow link, the listener draws one lot for each meeting, from the meeting's salt. It searches a team of weight *w* only with a chance of (16,384 / *w*)². A team's weight counts its members and their markers, or its other items that differ.

A team that loses is not agreed in that meeting, as if the link had been cut, so the rule can give no wrong yes. It never applies to the two devices' own teams, on a fast link, or while either device is not yet a witness. Unlike the ration it needs no clock and remembers nothing. It has 70 lines, and the 655 tests of meetings passed with it.

## Measurements

An independent study of the row `late` took these figures, on a busy machine. They were not taken again for this entry.

With 40,000 junk facts held, real daemons used 150 ms for a side in place of 384, and moved 64 KB in place of 203. That is over three runs of 90 meetings. Revocations and honest facts crossed as before.

The table is from twelve devices in virtual time, with one seed. Without a flood they move 12 MB in 8 hours, and 50 MB in 32.

| | without the lot | with it |
| --- | --- | --- |
| 200,000 junk facts start on one device: MB in 8 hours | 91 | **12.4** (12.5 and 15.8 with other seeds) |
| the same flood in pieces on many devices: MB in 32 hours | 425 | 143 |
| denials of an unknown key that are refused meanwhile | 18% | **90%** |
| 50,000 junk facts in pieces: MB in 32 hours | 194 | **208** |
| denials that are refused meanwhile | 0 | **73%** |
| 5,000 honest enrollments are everywhere after | 1.7 h | 1.7 h |
| 20,000 honest enrollments are everywhere after | 4.7 h | **20 h** |

## Why it was rejected

- **A thief who scatters turns it into refusals.** A device may deny an unknown key only after a meeting that left no team unsettled, since the key might be enrolled there. The lot keeps the flooded team unsettled for much longer. So one stolen key would stop answers outside its subtree.
- **It need not even save airtime.** The scattered flood of 50,000 facts cost more bytes with the lot than without it.
- **It slows honest work,** by four times for a team that enrolls 20,000 keys.
- **It is easy to get around.** A stolen coordinator spreads the junk over many light teams, and a listener of release 0.3.0 does not draw.

## What the two failures share

Doing without the ration's memory and clock did not help. The cause is the same for any throttle: junk that has not crossed is a difference, and a difference blocks denials.

We know of no threshold that separates the two kinds of traffic. In the run of 40,000 devices, the average device had taken 3,400 junk facts. That is fewer than the honest surge of 5,000 that must cross.

The lot is worth another look only if denying an unknown key no longer needs a complete meeting. Until then, revoking the thief is what ends a flood.
