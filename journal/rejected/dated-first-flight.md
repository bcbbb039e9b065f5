# A long first flight for recent calls only

## The idea

[The long first flight](../decisions/long-first-flight.md) is the only way to bring 25 revocations in under 1.86 round trips. It is off because a recording of any age draws an answer whose length shows how far the device is ahead.

The nonce's tag would also cover the sender's clock, in minutes. A device would answer with a flight only if the tag fitted its own minute or a neighbouring one, and only if a live peer had shown the same time within a day.
That second condition meets the earlier objection, that a slow clock accepts old recordings. An outsider would then need a member in reach, and with one it can already relay a whole meeting and measure that.

The nonce would carry the tally in place of the count, and the flight would name the tallied keys, so that floods and news on both sides would gain too. [The patch](dated-first-flight.patch) has all that. **It was never compiled or measured.**

## Why it is rejected

An independent check found what a relay does not give:

- An outsider replays one fresh opening again and again, and sees the instant at which the long answer stops. That is the target's minute boundary, and so its clock's offset to within milliseconds: a fingerprint that lasts for weeks.
  A random edge only averages out, and an offset for each boot is a fingerprint too. Answering each nonce once does not help, since any listener hands out fresh ones.
- Whether the clock is confirmed is one more bit about the device.
- It links a device to one that is seen a minute later, with only one member in reach at a time.
- It puts a clock into a protocol that has none.

## Other forms without a leak

| form | why not |
| --- | --- |
| a flight of a fixed size from both sides | 25 keys each way are 3.6 KB on a shared link, so they arrive after 1.63 at best, and every idle meeting more than doubles |
| the names of the tallied keys, at a fixed size, ahead of the echo | The dialer must know that the listener is new, so the nonce must say so, and a replay then tells the releases apart |
| **those names as a filter inside the announcement** | [Built](../decisions/filter-of-the-tally.md). It gains no flight, but makes the first reply exact |
