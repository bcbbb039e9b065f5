# Bug 3050: a start without the volume of `never_restored` splits the second copy

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.** Release 0.2.0 has it.

The card was not mounted at one start, which began a new copy under the mount point. A revocation went there. With the card back and the store restored, the thief vouched for itself. A restored store also started without the card that had the revocation.

Only a changed setting made a start look for the former folder. Now the bar [and the pointer](bug-3300-a-restored-folder-starts-without-its-card.md) also name the mount point of the copy's volume, if that is not the device's own. While nothing is mounted there, the start is refused before it makes any folder.

To refuse whenever the folder is empty would be simpler, but the loss of that one folder would then need a person, and would stop an app for good.

**Cost.** A device whose card is gone for good starts only once two files are deleted, which the refusal names. So does a device's folder that is copied to a machine without that volume.

Not noticed are a bind mount from the device's own file system, another card in the same place, and a card that is missing at the first start after the upgrade. Each counts as a lost second folder.

The tests are in `test_unmounted_copy.py`.
