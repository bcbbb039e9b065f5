# Bug 6500: a device that had slept sat out the rest of its pause

Status: fixed

**Found by** an independent check on real daemons. A device slept past the time of its next meeting, while its listed peer revoked a key. After waking it trusted that key for about 50 s more.

**Cause.** The schedule counts time by a clock that runs during sleep, but the daemon and the bindings wait on timers that stop.

| option | what became of it |
| --- | --- |
| A `timerfd` on `CLOCK_BOOTTIME` | Not built. It needs no polling, but is Linux's alone, and does nothing after a sleep that is shorter than the pause |
| Short waits in every schedule | Not built. The simulator's clocks jump, and each short wait would be an event |
| **Short waits where the host asks for them** (`Schedule::watch_for_sleep`) | Chosen. The daemon and the bindings always ask |

**Fix.** While a try is planned, the schedule is asked at least every 3 s. A gap of over 10 s makes every address due, and resets its pause, so that a try before the Wi-Fi is back is repeated after 2 s. This also covers an app that the system has frozen (`transport/schedule/waking.rs`).

**Cost.** One short wake-up of one thread in 3 s, only while the machine is awake and has a peer to dial. The tries are routine ones, so a phone that dozes all day stays within its budget.

**The second opinion** asked that a daemon with no peers still never wakes. It does not: `with_nothing_planned_it_never_wakes`, and `a_device_with_no_peers_goes_to_sleep`.

**Tests.** `transport/schedule/tests/waking.rs`, and `test_sleep.py`. No real machine was suspended.
