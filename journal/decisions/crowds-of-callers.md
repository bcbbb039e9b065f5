# A crowd of callers waits, and is not cut

## The problem

200 carriers called one depot at once over a link of 50 ms, and 72 were cut before their revocations were read ([bug 932](../bugs/bug-932-a-crowd-cuts-its-own-carriers.md)).
There were 128 places for callers without a proved key, and each newcomer cut the oldest. That keeps idle connections from shutting anyone out. But it takes age for idleness, and in a crowd the oldest is 25 ms old.

## The options

| option | verdict |
| --- | --- |
| 1,024 places | It only moves the cliff. At 48 KiB each they are three times the budget of all meetings, which would then cut them unread |
| refuse the newcomer when the places are full | 128 idle connections shut out every carrier |
| cut as before, but go on reading, and play the bytes to a new session | Every announcement is read, but the 72 get no meeting. It needs a copy of each caller's first bytes, and a second way into the library |
| **a waiting room without threads or sessions** | chosen: 200 of 200 |

A waiting caller is a socket. The kernel keeps what it has sent, also after it has hung up, so reading it later needs no code.

- **Silent callers get only half of the places.** They need some, since this device announces without waiting for them, which saves half a round trip. With all of them, idle connections would cost each carrier a second.
- **A place is held for at least a second.** An announcement takes about 0.35 s on the poor link (60 kbit/s, 300 ms).
- **A place is free only when its thread has read what had arrived.** Otherwise a slow disk would pile up threads, and the budget of memory would cut them unread.
- **The quietest address goes first, and its newest caller.** In order of arrival, 2,048 connections that have each sent one byte would keep a carrier from that address waiting for 16 s, and links last 3.
- The listener's backlog is now as long as the waiting room.

## What it costs

Behind 6,000 open connections from its own address, a carrier's meeting was complete in 0.33 s if they were silent, and in 0.78 s if each had sent a byte. The daemon had under 8 MiB, 128 threads and 2,191 descriptors at most when it was over.

Someone who holds all 128 places with connections that have said something can delay a call by up to a second. Before, that delayed nobody, but 128 connections within a round trip cut the call.
In a crowd, a caller whose announcement takes over a second to arrive can still be cut, if its address has the most places. What waits in the kernel is bounded by each socket's buffer.
Beyond `max_meetings`, admitted callers are cut as before. By then their announcements have been read.

## Since then

An independent check showed that the slow caller above is cut in any lasting crowd, whatever the addresses ([bug 1040](../bugs/bug-1040-a-crowd-cuts-a-slow-carrier.md)). Now only a caller whose announcement has arrived is ever cut for another.

## The places and their limits

Callers who have not yet been admitted have 128 places and 10 s each, or up to two minutes more while their bytes keep coming on a very slow link. Half of the places are open to anyone. The others are only for callers whose announcement has arrived whole.
Up to 2,048 more wait, or an eighth of the limit on open files if that is less. **A waiting caller's announcement is read when its turn comes, even if it has gone by then.** The IP address with the fewest goes first, and its newest caller.
For one that waits, the oldest caller from whichever address has the most of those others is cut, once it has had a second. A waiting caller has 10 s for its announcement. So holding connections open keeps nobody out, though a crowd can make a caller wait. Past the limit, the oldest waiting caller from whichever address has the most is hung up on at once.

Admitted callers have `max_meetings` places, and so have the meetings that this device dials. When those of the callers are full, the newcomer gets in and another is cut. They count by root, then by each sponsor in turn, then by key, so all the keys that a stolen admin makes count together.
All meetings share the processor and one budget of memory down the tree, so the keys below one admin count as one.
