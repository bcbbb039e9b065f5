# Bug 6100: on iOS the folders were in backups, and yet counted as never restored

Status: fixed

**Found by** reading. No wrong answer was seen, since nothing has run on iOS.

The bindings assumed `never_restored` on iOS, and left it to the app to keep both folders out of backups. That rested on the seals noticing every restore, which was shown only for files on Linux. Had a way of restoring kept the files' birthmarks, a restored phone would have taken a thief's word about its own key.

## Fix

- iOS no longer has `never_restored` by default (`meetsync-ffi/src/device/folders.rs`). Every start there counts as a boot, so no witness vouches for its own chain, whatever the app has done about backups.
- The Swift package has `deviceFolder(named:)`, which makes one folder for both the store and its second copy and sets `isExcludedFromBackup` on it. A second folder that is made again is then excluded too. `excludeFromBackups` does the same for an app's existing folder.

The second alone would not do. Apple's guide to iCloud backups calls that value guidance, and no guarantee, as several projects quote it. Its reference says that some file operations reset it, so it is set at every start.

**Not run.** The Swift file was not compiled, and no test covers the default, which depends on the target. `scripts/test-platforms swift` compiles the file on Linux, without the exclusion.

**Cost.** A start on iOS costs two meetings where it cost one, and two iPhones that are alone need a third device or `declare_current`. [The lab's rows](../decisions/resuming.md#the-share-of-refusals) for devices without the setting now apply: 0.68% of refusals just after a contact in the camps, against 0.05%, and 7.2% in the workplace, against 0.02% in its first two days. An app that has tried its restores can still name a `never_restored` folder.
