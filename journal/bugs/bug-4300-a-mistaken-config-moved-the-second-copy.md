# Bug 4300: a mistaken config moved the second copy, and a restore then forgot a revocation

Status: limit C. **An abandoned second folder can vouch for an old store.** A person abandons a former second folder that takes no writes, and later restores an image of the device from before that time, with the abandoned folder still in place. The device does not notice the restore. Every byte that it can find is the same as after an ordinary boot before the folder was abandoned.

**Found by** an independent check of the operator's tools. **Partly fixed.**

An operator appended a setting that `config.toml` had already, and imported a revocation. The command moved the second copy off the card that `never_restored` named. After the disk was put back to an image, the card vouched for it, and one meeting with the thief gave `allowed`. A misspelt `never_restored`, or a lost file, did the same.

| cause | fix |
| --- | --- |
| A config that could not be read counted as the setting's removal | With a mistaken or missing file, the copy stays where the bar or the pointer says |
| One repeated setting made the salvage drop them all, `keep` too | It goes setting by setting, and the last counts |
| A former folder kept its seal | A move blanks that, before the pointer changes. Cutting the file needs no room |

Tests: `test_mistaken_config.py`.

It costs one sync for each move, and no refusal in plain use. Deleting `config.toml` no longer moves the copy back. A stopped device that has been given the former folder loses its seal, and needs a second witness.

The fix bred [bug 4460](bug-4460-a-lost-config-and-a-missing-card.md), and one refusal: a repeated `keep` whose last value is narrower now stops `import` and `compact`, as a single one does.

## An emptied file, and a renamed device

Both are fixed, and their tests are unmarked. An empty `config.toml` counts as a lost one. The former folder's seal is also blanked after the device's folder was renamed or copied.

**Cost.** Whoever removes the file's only setting must leave a `#` in it to move the copy back. A copy of a device that starts with another second folder costs its stopped original a second witness.

## What is left

The seal stays if the former folder takes no write; the start then warns. Let the whole disk then be put back to an image from before the move, and the card work again. Every byte that the device can find is as if it had never moved. Only a refusal to leave such a card would prevent that, and its cure, to give the card up, leaves the same bytes.

A setting that is really removed moves the copy into the device's folder, and a restore of all that can then lose what came later, as on any device without the setting.

The marked test of the folder that takes no write is `test_nor_does_one_that_took_no_write`. It writes the seal back, which leaves the same bytes.

## Only a person leaves such a card

A start that cannot blank the former folder's seal now fails, where it warned. The revocations have been read by then. The cures are to mend the card, to put the setting back, or [`meetsync abandon-folder`](bug-1720-a-second-copy-left-behind.md#only-a-person-gives-a-folder-up), which says never to use the card again. A folder that is retired already needs no write. `test_abandoning.py` stages it with a read-only mount.

**What is left is forced.** In one history the card is abandoned, a revocation comes, the disk is put back to an image and the card works again. In the other the device has only booted. No write reached the card, so the files are equal, and the second must answer. The marked test stays.

**Cost.** Leaving a read-only card takes one more command, and until then the device does not start.
