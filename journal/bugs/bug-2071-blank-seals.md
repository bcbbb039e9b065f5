# Bug 2071: a full disk leaves blank seals, and nothing writes them again

Status: fixed

**Found by** independent checks of the store and of a recorded fleet. **Fixed.**

A renewal that failed left an empty file, and nothing remembered that. A later backup had blank seals, so its restore went unnoticed and a thief vouched for its own key. And the next orderly restart counted as a boot.

## The fix

- A renewal that finds no room is tried again with the room of the old seal, which has just been removed. On a full tmpfs that is enough.
- One that still fails is owed. Maintenance tries every ten seconds, and so does an orderly stop. Neither writes over a seal that has become broken meanwhile.
- Until then the file is hollow: it has no data, and its length is derived from its birthmark. So a backup that is taken even then shows as a copy, but for one in 258,048 for each seal.
- A seal that cannot be read in two tries counts as broken. It was blank, and the start's renewal then erased the sign of a restore.

To keep the old seal until there is room would leave a backup from before a revocation intact.

**Cost.** A bad sector under a seal makes the device catch up again. A start that finds hollow seals still counts as a boot. A file system without sparse files leaves an empty seal, as before, until there is room. Backups that 0.2.0 left with empty seals still go unnoticed.

The tests are the last four in `seals/faults.rs`. They deny the room to every write of a seal, so they always lose the race that the first script lost in two runs of four.
