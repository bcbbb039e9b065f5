# Bug 2003: a daemon whose store was replaced acknowledged into deleted files

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

## How it showed

A backup was restored while the daemon ran. It went on to acknowledge a roster, which was gone after a restart, so a removed member was allowed. The same came of replacing or removing single files. After an old log was copied over the live one, it wrote on behind a hole.
A daemon whose folder was moved aside also wrote into the folder that had replaced it.

## Cause

It wrote through open handles, and made, renamed and removed files by path. Nothing compared the two.

## Fix

- A `Folder` goes by its handle. Once its path leads elsewhere, every sync fails, and so does all that goes by name. That covers both of a device's folders, also in apps. The second folder is then taken anew, as after a removal.
- Before and after it writes, a commit checks that the segments and the head are still the files under their names, and that the log ends as it was left. If not, that is damage, and the repair goes on with the files that are there (`store/own_files.rs`). Meetings, `add`, `audit`, `snapshot` and maintenance look at the segments too.
- A replaced folder is not repaired, since another process may have it. Calls give `DiskError::FolderReplaced`, and the daemon exits 2 with that reason.

A first version took any longer log for a replaced one. A test with junk behind the last record showed that to be needless.

## Tests

`ReplacedUnderTheDaemon` in `nothing_lost/test_own_files.py`.

## What it cost

Four `stat` calls a commit for each segment and the head, and two for each sync or call by name. No more syncs.

**Left:** a question alone does not look, so an idle device answers from what it held until its next commit, meeting or hourly check. Nor is an earlier segment that is written over in place noticed before it is read, like any damage.
