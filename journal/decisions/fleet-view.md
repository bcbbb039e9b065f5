# What headquarters can know of its fleet

## The problem

With 2,500 teams, nothing showed which had dropped out of reach, or which subtree was filling everybody's disks. The list of peers that had a revocation was lost at each restart, and every build called itself 0.1.0.

A daily report from each team would have been exact, but [costs an eighth more facts](bulletins.md#options). So the view uses the facts that are there anyway, and says what those cannot show.

## Finding each team's newest date

The times are for 3 million facts, in a development build on a loaded machine.

| option | result |
| --- | --- |
| The last few facts of each team to arrive, from the index | Not built. A device that catches up gets facts by address, so the last to arrive is not the newest, and a live team would be called silent |
| An index by date | Not built. Every commit on every phone would pay for a page that only headquarters opens |
| Unpack the whole log, on four threads | 10.9 s, and 20 s of processor time. About 5 s of that was the start of this store. Each packed record costs a read of its author's card, and a roster those of its members |
| **Skim the log** | 3.6 s on one thread, in a running daemon. A packed record has its date and the position of its author's card, under a checksum of its own |
| **Keep the sums for five minutes, and read only what is new** | 40 to 80 ms for each further look, which the console takes every 5 s. The sums take 6 MB meanwhile |

Two fifths of what is left is the parsing of records. Threads would need record boundaries, and finding those is the same parsing. This is no critical path, so we stopped.

The sums are kept for each admin and device, not for each team. So when a thief is revoked, its facts cease to be a sign of its team's life, with nothing read again.
A team is decided by the enrollment that a region's admin signed, so a stolen team admin cannot add rows by making up scopes.

## Whom a revocation has reached

| option | why not |
| --- | --- |
| Write the whole list durably after each meeting | Three syncs and up to 100 KB for each of a depot's callers |
| Write it at shutdown, or on a timer | Apps are killed, and most often just after the meeting that matters |
| **One slot of 1 KiB for each remembered meeting, never synced** | Chosen |

A meeting writes its slot only if a key was revoked since that peer's last one, so an idle meeting writes nothing, and a start reads nothing. Nothing needs to be durable, since each slot is true by itself.
It holds a cursor, whose check fails for any other log. So after a restore or a compaction the device claims less, and never more.

## Naming builds

The commit would not do: an unpacked archive has none, and a build script in the library would build everything again at each commit. So the program and the bindings hash their sources, and hand that to the library as a setting.
An idle meeting had 4 bytes to spare, and a message each way takes more. But the handshake has 32 bits for features, and 0.1.0 ignores those that it does not know. The build takes the upper 20.

## Tests that changed

| test | what differs |
| --- | --- |
| `status_says_whom_a_revocation_has_reached_and_whom_it_has_yet_to_meet` | It asserted that a restart forgets the peer. It now asserts that exactly that peer is still listed, and the other still to be met |
| `a_thiefs_many_keys_push_out_only_each_other` | The same story and sizes, on the slots |

## What the view counts

A team is all the keys that a root or a region's admin has enrolled in one scope, with all below them. A device that keeps only some scopes lists only the teams in those.

**It shows only what has reached this device.** A silent team may be out of reach, or may have had nothing to sign. A team that is not silent may still lack a revocation.
The dates are the signers' own. Facts that are over an hour ahead are left out, and counted. A thief who backdates its junk does not show as growing, but does [near its allowance](../../docs/disk.md#allowances).

The first look reads the whole log, which takes a few seconds at 3 million facts. For five minutes, a daemon then reads only what is new.

A release build from a Git checkout also gives its commit in `--version`. The bindings have a build of their own. A development build's hash leaves out the program's own sources.

`status` and the console list, for the last three revocations that concern the device's team:

- **has reached**: the peers with which a meeting agreed on that revocation. A meeting that is cut later still counts. One that began before the revocation was in force here does not.
- **yet to meet**: the other trusted admins and devices of this device's team and of the revoked key's, or for a coordinator of its whole region. They may well have it from someone else.
- **cut off**: those that lost their trust with the key. They get no meeting, so nothing shows whether they have heard.

It is a peer's own word, at the time of that meeting. The device remembers 512 meetings, also after a restart. It claims less after a compaction or a repair, and a power cut may cost the last few.
