# The corrections of the briefing and of input, checked

An independent check of the fixes of bugs 2451 and 2720 to 2725, on the real program, beside a build from before them and release 0.2.0. The scripts that first showed 2720 to 2723 pass. The rescue (2724) and the browser (2725) were only read, not run.

| bug | what | from |
| --- | --- | --- |
| [2460](../bugs/bug-2460-asset-tags-hide-a-second-ticket.md) | 12 KB of asset tags hide a second ticket | bred by the fix of 2723 |
| [2461](../bugs/bug-2461-a-heading-of-joined-words.md) | "TeamName" is passed over | left by the fix of 2722 |
| [2462](../bugs/bug-2462-an-erased-code-is-read.md) | an erased QR code is read | brought back by the fix of 2721 |

## The briefing

In four runs of the scene of [bug 2451](../bugs/bug-2451-an-early-round-without-room.md), the phone got all 60 revocations and said yes for none. But only one of those phones was briefed within 19 meetings of 3 s at 60 KB/s. Longer runs, one each, took so many meetings:

| scene | now | before the fix | 0.2.0 |
| --- | --- | --- | --- |
| the phone listens | 27 | 3 | not run |
| it dials, and the leavers' devices are not enrolled again | 23 | 4 | 1 |
| the same, with no replaced subkeys | 1 | not run | not run |

So the worst case that the fix names, a wait for all admins and devices, takes no thief. It counts under [bug 2453](../bugs/bug-2453-a-thiefs-orphans-delay-briefings.md). With 2,000 members and 1,600 orphans whose signers were compacted away, it took 3 to 7 meetings instead of one.

## The third colour in `telling-truly.test.js`

The old test was right, but lacked a case. Black and white still run first, with the same steps and assertions, and grey is added: it is stricter.

## The bound on work in `ticket/finding.rs`

A bound is needed, and this one holds: 20,000 false starts took 0.2 s in a debug build. But a message whose tries run out is accepted in silence, and should be refused. Its "60 KB" is true only of random Base64: 800 UUIDs in capitals, 30 KB, use it up, as does bug 2460.
