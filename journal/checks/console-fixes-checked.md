# The fixes to the console and its input, checked

An independent check of the fixes of bugs 2700 to 2715, 2013, 2015 and 2027 to 2029, on the real program and beside release 0.2.0. The scripts that first showed them, where there is one, all pass.

| bug | what | from |
| --- | --- | --- |
| [2720](../bugs/bug-2720-a-large-photo-is-too-much.md) | a large photo is refused | bred by the fix of 2715 |
| [2721](../bugs/bug-2721-transparent-dark-squares.md) | transparent dark squares are not read | bred by the fix of 2714 |
| [2722](../bugs/bug-2722-a-heading-of-several-words.md) | "Team name" is passed over | left by the fix of 2712 |
| [2723](../bugs/bug-2723-a-second-ticket-behind-many-keys.md) | a second ticket is passed over | left by the fix of 2711 |
| [2724](../bugs/bug-2724-a-rescue-with-many-subkeys.md) | no rescue with 2,000 subkeys | bred by the fix of 2704 |
| [2725](../bugs/bug-2725-a-grey-code-on-grey.md) | a grey, transparent code is not read in the console | left by the fix of 2714 |

## What held

- 140 challenges each had eight racing tries of four requests, at a verifier that was paused each time and killed 37 times. Each gave one yes, and only that request was called `replayed`.
- From a phone's link, a standby admin with no roster signed none, neither for a new device nor in a rescue, also after meeting a device that she had just added.
- The notes in a conflict call neither an undone addition nor a rescued device's new key a removal. Both were wrong guesses.
- Of 14 orders of whole, cut, damaged, foreign and pending bundles, none caught a device up without a whole one.
- A repeated enrollment or rescue put no removed member back.

## Existing tests that the fixes changed

| test | verdict |
| --- | --- |
| `phone.test.js`, "someone who sends gets nothing" | The old one needed a link to outlive the next, against the manual. The new one has both links live and the same assertions: as strict. |
| `tasks.test.js`, "a stale admin is warned" | The old one signed a first roster blind, which is bug 2700. The new one adds only the tick: as strict. |
| unit tests of `challenges.rs` | They were right, and only gain an argument. Their assertions are the same, but the bound of 128 KiB now covers only the window. No test bounds the 4 MiB of fingerprints, which follow from the size of a page. |

## Does anything simpler than a cap on long words do?

Some bound is needed: a message may have 32 MiB, and each try may read all of it. Refusing every long word would refuse links and the headers of a saved e-mail. Trying only where a ticket's version stands is less code and misses less, so it replaces the long words.
