# Bug 4300: a mistaken config moved the second copy, and a restore then forgot a revocation

**Found by** an independent check of the operator's tools. **Partly fixed.**

An operator appended a setting that `config.toml` had already, and imported a revocation. The command moved the second copy off the card that `never_restored` named. After the disk was put back to an image, the card vouched for it, and one meeting with the thief gave `allowed`. A misspelt `never_restored`, or a lost file, did the same.

| cause | fix |
| --- | --- |
| A config that could not be read counted as the setting's removal | With a mistaken or missing file, the copy stays where the bar or the pointer says |
| One repeated setting made the salvage drop them all, `keep` too | It goes setting by setting, and the last counts |
| A former folder kept its seal | A move blanks that, before the pointer changes. Cutting the file needs no room |

Tests: `test_mistaken_config.py`.

It costs one sync for each move, and no refusal in plain use. Deleting `config.toml` no longer moves the copy back. A stopped device that has been given the former folder loses its seal, and needs a second witness.

**Open.** The seal stays if the former folder takes no write, since a dying card is a reason to move; the start then warns. It also stays if the device's folder was copied or renamed since its last start, since the original may still use it. The marked test shows that case. Blanking it there too was not tried. A setting that is really removed, or an empty file, moves the copy, and a restore of the whole disk can then lose what came later.

`test_an_emptied_file` is marked too. An empty file is also what is left when its only setting is removed. The fix bred [bug 4460](bug-4460-a-lost-config-and-a-missing-card.md), and one refusal: a repeated `keep` whose last value is narrower now stops `import` and `compact`, as a single one does.
