# Bug 47: a stranger ended the finding of peers

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
After 101 packets, a daemon found no peer until it was restarted. And a peer that came into range with its old address was found after 237 s.

## Cause
The general responder, `mdns-sd`, closes its channel when more than 1,000 events wait, and the daemon then gave up. It also asked ever more rarely, in the end once an hour.

## Fix
Starting that responder again whenever it overflows was the first idea. But it reads packets until none is waiting, so a steady flood keeps it from being measured or stopped at all ([bug 48](bug-48-a-stranger-takes-memory.md)).

The daemon now speaks the little multicast DNS that it needs (`daemon/peers/discovery/`). It keeps no records: a packet that has a service's port and address is handed to the schedule, and forgotten. Each device announces itself every 15 s, and one question in that time does for a whole network. After any error it starts again in 5 s.

As first written, that would have had a hall of more than 256 devices push each other out of the schedule, and be dialed, every 15 s. So a repeated announcement takes no place from a peer that has been met (`Schedule::found_again`, with two tests). The daemon tells a repetition among at most 1,024 devices.

## Test
`test_discovery.py`: the burst, and the peer that comes into range. A stranger who keeps sending is a control, at a Wi-Fi's pace. With no pause at all, run once by hand, `d65c0dc` met nobody in a minute, and the new code did within 5 s. Also by hand, a daemon of `d65c0dc` and a new one found each other in either order, and each took the other's goodbye.

## What it cost
One packet of about 230 bytes from each device every 15 s, and up to one a second if a stranger keeps asking. About 400 lines of our own, for one dependency and one thread fewer. A router that repeats announcements is heard only if it keeps port and address in one packet.
While a flood of false peers lasts it can still delay a first meeting, as [cli.md](../../docs/daemon.md#finding-peers) says.

## The independent check
Nothing broke, with real daemons in network namespaces of their own:

- An interface that came late, was made anew, was down for 20 s, had another address, or had flapped 40 times: a revocation crossed within 5 s each time.
- Six daemons on one host all found each other. One that said goodbye was dropped at once, and one that was killed after 124 s.
- Two daemons of `d65c0dc` and two new ones kept each other for 150 s, which is longer than an announcement lives.
- 2,000 questions in about 10 s drew 20 answers from two devices.
- Beside 1.5 million packets of false peers, changed bytes and long compressed names, a peer that had been met got a revocation at once.
