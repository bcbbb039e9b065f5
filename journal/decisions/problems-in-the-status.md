# One list of what stops news

## The problem

The daemon goes on after a failure, which is right, but it then told only its log, and some failures not even that. Only listed peers showed in the status, and not in the console or the metrics. Two checks on real networks found a daemon that looked healthy and was not ([7900](../bugs/bug-7900-twenty-bridges-hide-the-wifi.md), [7901](../bugs/bug-7901-a-path-drops-large-packets.md)).

Reading every dropped error, every log line and every setting of the daemon gave these too. None showed in the status:

- a firewall that drops multicast DNS, in either direction, and no network to announce on
- found peers that all refuse the call, as with client isolation
- a `listen` address that the machine has given up
- a listed peer whose meetings are always cut after the handshake, which counted as met
- a modem that takes no frame, and a `kiss_max_bytes` in which no revocation fits. Neither was even logged
- no modem, no Bluetooth, and scans that fail
- a coordinator whose key has left ssh-agent. Its bulletins stopped with a line at the level `debug`, and 72 hours later the depots would refuse its region
- failing maintenance, which includes a `never_restored` folder that cannot be written
- a spent metered cap, a date before the founding, and `meet_every` beyond `stale_after`

## The design

A problem is a kind, a cause and a cure. One function lists them, and the status, the console and the metrics all read it. The kinds are a fixed list, so no peer can make the metrics grow. What can be read off the daemon's state is worked out when asked for, so it needs no timer. A task that fails reports on a board, which also logs it, and clears its entry at its next success.

| option | why not |
| --- | --- |
| a field in the status for each link | Each needs its own code in three places, which is how the others were left out |
| showing the last warnings of the log | They have no cure, and never end |
| a `doctor` command | Nobody runs it before the bad day, and no alert can |
| the list in the library | The library owns no socket. An app knows the failures of its own links |

**A firewall gives no error,** so discovery is tested by its echo. The system hands a sender its own multicast packets, through the firewall. If nothing at all is heard on a network within 3 s of an announcement, the device is deaf there.

**Neighbours come and go,** so one found peer that fails is no problem. It is one only while no found peer can be met.

## What it cannot see

An access point that blocks multicast, and a radio on the wrong frequency, look just like being alone. A firewall that drops calls is seen only by the callers, since a call to oneself goes by loopback. A clock that is wrong by less than the network's age is not noticed, and other devices' dates are no evidence, since a thief chooses his own.

## Tests

`test_problems.py` and `test_hard_networks.py` cause a problem on a real daemon, read it in the API, the text and the metrics, apply the cure, and see it go. The kinds `meetings`, `handover` and `bluetooth_peers`, a failed scan and a call that cannot be taken have no test of their own.
