# A yes says how old its news is

## The problem

A yes needed a recent witness, and said how long ago that meeting began. An independent check left a depot alone for three periods, and then brought it a tablet that had been revoked all that time. The depot said "trusted, age 0", on the tablet's own word.
That is limit B, and no rule about witnesses mends it: two devices that have both been cut off agree perfectly. The age of a meeting is not the age of its news.

## Options

| option | what became of it |
| --- | --- |
| Refuse when a key is its own witness | A second stolen tablet, or the depot's own clerk, is another witness: both gave "allowed, age 0" on the real program. Yet it refuses an honest courier after two days on the road |
| An hourly chain of changes, signed by each coordinator | One lost link or one overflow ends the news for good, and a restore forks it. A week's chain took 62 meetings in a model |
| A daily report from each team | 2,500 facts a day, an eighth more, on every device for ever |
| **A dated list of all the revoked members below a root or a coordinator** | Chosen. It is 50 facts a day, and refers to no other. If a fifth of the devices are revoked each year, it adds 1.3% to the store's daily growth after one year, and 5.6% after five (calculated) |

It refuses nothing by default. To a lone depot, a thief and an honest team that was cut off for a week look the same, so the operator must choose. [The manual](../../docs/bulletins.md) has the rules.

## What building it changed

- **No maintenance finds the newest.** The plan was a job that reads each signer's bulletins. But a root signs 730 a year of up to 16 KB, and a stolen coordinator any number, and each start would have read them again.
  An index entry by signer and descending date makes it one seek. It also settles "the newest that is not ahead of the clock" for any reading of the clock. The migration from format 14 already reads every fact of an unknown kind, so bulletins that 0.1.0 has forwarded count after an upgrade.
- **The date is that of the last meeting, not of the signature.** The plan was to sign at the end of a meeting. But meetings never call the key store, so that they go on while a phone is locked. Dated by the meeting, a bulletin can be signed at any later time and claims nothing more.
- **The overflow is shared out in one pass.** Folding the busiest subtree again and again sorts the whole list each time, and a thief can make that list hundreds of thousands long. The index counts a subtree's marks without reading them, so the room is dealt out down the tree, smallest child first.
- **A signer that knows of a doubt says so.** It lists the subtrees whose revocations found no room. If it may be an old image, it waits for its second word. Listing the suspect instead would have cost an honest team its date for 12 hours after each reboot of its coordinator.
- **A caller's age is a handle,** `Device::with_news_within`, and no new argument to each of five questions. TLS and signed requests got it for nothing, and no Rust caller broke.
- **A request carries a bulletin only when asked to,** since 0.1.0 calls that malformed. A flag in the challenge was weighed: challenges must look random, so an old verifier's would have set it by chance.
- **sshd discards its command's errors,** so the command writes to syslog itself.

## What it costs, and how it is checked

A cached question still reads nothing. In a development build on a loaded machine it took 4.2 µs with no bulletin, of which looking for one was 0.14 µs. With 4,096 keys in every bulletin it took 4.6 µs, for two hashes and two searches. A release build was not timed.

The simulator's `--bulletins` has a judge that reads the bytes by itself, and 14 planted bugs. It first missed two in 1,500 seeds: no device had been enrolled by a root, and no signer had doubted a key and then had room to sign. Odd seeds now have both, and all 14 are caught within 315 seeds.

## What we left

A bulletin that lists a key could veto the others. It does not, for two reasons. A root's list overflows within a year in a large fleet, and then names whole honest teams. And a thief chooses which bulletins to carry, so the one that lists it does not arrive.

The tests of real programs and of the bindings, and the lab, turn bulletins off unless they are about them. They count facts, and a bulletin is signed some time after a meeting.
