# Bug 280: an old key was kept if the present one was not trusted

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A tablet moved under `d65c0dc`, which kept every old secret. By the time it was upgraded, its new admin was revoked, or it had asked to move again. The first key stayed trusted, and its secret stayed in the folder. A thief would have had a key that nobody would think of revoking.

## Cause

[Bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md)'s rule ended old keys only while the present key was trusted.

## Fix

An old key ends as soon as the present key is known at all: trusted, cut off or revoked. While the present key is unknown, the key of the credentials is kept, since it vouches for the request. So are keys of which the store knows nothing, which a request can still entrust. All others end.
The rest is as before: an admin's key is only erased, and a revocation waits for two peers or a root. If the present key cannot sign its notice, the key that releases it does.

## Test

`test_moving.MovedUnderAnEarlierRelease` and `the_old_key_ends_although_…` in `library/device/retiring.rs` failed before. The tester's stories with both releases had shown each case.

**A test that was replaced.** `nothing_ends_until_the_new_key_is_trusted` expected a device whose new key is cut off to keep the old one, which is this bug. That case is now in the new test, and the other two are as they were.

## What it cost

A device whose new key fell before it heard of it can no longer put the old one back by hand. If it then loses its store too, it must `join` as a newcomer, since no key is left that could vouch for it.

## What is left

A device that is stolen before its upgrade keeps the key, as nothing runs on it any more. One that has lost its store keeps it until it has heard of either key. One that is never rescued meets nobody, so its old key is only erased.

## An independent check

With the real programs it ran: a new key that is cut off or revoked, two open requests of which the void one is granted, a revoked admin's invitation, restored credentials, and two moves and a request under `d65c0dc`. That found [bug 360](bug-360-the-voucher-of-a-request-is-erased.md) and [bug 361](bug-361-a-revoked-request-ends-a-trusted-key.md), which have narrowed the rule above. No team was cut off.
The replaced test keeps its two other cases as they were, and the third asserted this bug, so it is as strict as the rule.
