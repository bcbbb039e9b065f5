# Bug 551: a wiped store is not recognised at the upgrade if its earlier key is not in the folder

Status: fixed

**Found by:** an independent check of the fix of [bug 284](bug-284-confirmed-by-its-thief-before-the-upgrade.md).

**Fixed** by [doubting every such store](bug-284-confirmed-by-its-thief-before-the-upgrade.md#the-fix-of-the-rest), so no earlier key need be named. `…_is_not_in_its_folder` is no longer marked. What follows is the first fix, which that one has replaced.

## How it showed

Under a real `d65c0dc` a tablet heard that its admin is revoked, lost both folders, was confirmed by that admin's thief, and got a new key from the thief. Its `retired-KEY.key` was deleted. After the upgrade it went on saying yes for the admin. With that file it refused.
By reading, every app whose key has changed is in that state, since it keeps its earlier keys itself. That was not run.
The program also erases that file itself. If the writes of `sources` and `seal` fail for lack of room just after the conversion, the doubt is left to the next start, and by then the earlier key is gone. That was shown with failures of just those two writes.

## Cause

The log begins with the earlier key's chain. `doubt_earlier_confirmation` knows that key as the device's own only from the name of that file.

## Fix

The key that vouched in `request` counts as the device's own too. If no known key is on the log's first chain, the store keeps that chain in the file `first-chain`, and looks again at each start and whenever `Device::retire` is given a key. That is how an app names its earlier keys. `retire` fails until the doubt is on the disk, so no key is erased before.

## Test

In `test_upgrading.py`, `…_is_erased_on_a_full_disk`, `…_whose_request_still_names_…` and `…_turns_up_after_the_conversion` failed before. `an_app_whose_wiped_store_…` in `library/device/retiring.rs` has the app's side. `…_is_not_in_its_folder` is expected to fail.

## What it cost

A small file in some converted stores. On a full disk such a device keeps its old secret until there is room. An app has the doubt only from its first `retire` on.

## What is still open

With no file that names the key, all that is left is a log that begins with somebody's chain. So does that of a device that was honestly provisioned, since a snapshot begins with the first enrollments. Nothing that the earlier release stored ties the two keys together.
So a fix has to doubt provisioned stores too. That was tried for [bug 284](bug-284-confirmed-by-its-thief-before-the-upgrade.md#what-is-still-open), stopped an honest fleet, and was not tried again.
