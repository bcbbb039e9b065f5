# A check of the fixes to earlier keys, gaps and refused input

An independent check, on the real programs and bindings, also mixed with release 0.2.0. It left out `handover recover`.

| bug | what | bred by a fix | state |
| --- | --- | --- | --- |
| [3380](../bugs/bug-3380-a-stolen-key-spares-its-earlier-one.md) | a thief has an earlier key spared | yes | fixed |
| [3381](../bugs/bug-3381-except-after-an-earlier-handover.md) | an honest `--except` is refused | yes | fixed |
| [3382](../bugs/bug-3382-commands-drop-the-gap.md) | two commands drop the gap | no | fixed |
| [3383](../bugs/bug-3383-a-wiped-device-calls-its-lists-complete.md) | no gap after a wipe | no | open |
| [3384](../bugs/bug-3384-an-earlier-key-leaves-status.md) | an earlier key leaves `status` | no | open |
| [3385](../bugs/bug-3385-except-comes-too-late.md) | `--except` comes too late, in silence | no | open |

## What held

- No innocent key was revoked with another, and no earlier key went unnamed, in 77 random histories of moves, bare consents, void requests, kills, wipes and fallen admins. Five kinds of forged word ended no other key.
- The scripts that first showed bugs 3200 to 3202 pass.
- Of 100 synthetic pictures with one code, none is newly refused.

## Honest input that is now refused

Each refusal has its cure, and is a recorded cost.

- One ticket beside an attachment of 80 KB, 2,000 asset tags or 800 UUIDs in capitals. 40 KB, 1,500 tags and 900 KB of prose pass.
- Headings such as `KEYWORDS`, `Turkey` and `Controle`, in a sheet with no `key` or `role`.
- An app's request with `old` and no device, after it first answered another network's invitation. It can leave `old` out.

Two costs were not recorded. The Rust client's lists now come as `Held`, so callers add `.shown`. And a device that accepts a welcome after an ordinary move names its earlier key too, since the welcome lacks the sponsor's word.

## Existing tests that were changed

- **Bug 1018's** now has the tablet meet the root. The old one was wrong: no admin could know of the key from a bare consent. The assertions are the same.
- **Four that give `--yes` to a second `join`** relied on bug 3200. They are as strict, and a new test requires the question.
- **Two of the bindings' that pass `device`** relied on bug 2024. They are as strict. A request with just `last_request` was tried by hand, and works.

`test_every_reading.py` also passed with 11 of the seeds 3 to 14. Seed 7 fails by its judge, which does not count `member_stale` as a warning; that reply is true. The test has no device that joined late, and so misses bug 3383.

The argument in [bug 32](../bugs/bug-32-a-successor-signs-unseen.md) shows what a fix would cost scripts, and not that none is possible.
