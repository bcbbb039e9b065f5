# Bug 117: a stolen tablet kept the key of an earlier request

Status: fixed

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md#a-device-that-never-heard), whose entry named it as left.

## How it showed

A tablet answered two invitations, both requests were enrolled, and it was stolen before it heard of either. `revoke` ended the second key and the old one. The first could still act for the team.
With two requests to one sponsor, the nickname stayed with the first. So `revoke tablet` left the very key that the tablet was using.

## Cause

Each request named only the last key that the device knew to be enrolled.

## Fix

A request also entrusts the revocations of the keys of earlier requests, which the device never uses again (`entrust_others`). The rules are those for the old key: only to a trusted admin, and no admin's key.
A newcomer has no store in which to look its sponsor up. It entrusts only the key of its last request, if that never had a store and is no root.
What is sealed names the new key, since a thief could otherwise move it into a request of its own and revoke that key. A nickname passes on from the key of an earlier request by the same old key.

Ending every key that one old key has asked for would need nothing in the request. But it would miss other sponsors, and revoking a superfluous key would end the one in use.

## Test

In `processes/nothing_unasked/test_earlier_keys.py`, `test_that_of_an_earlier_request_…`, `test_the_nickname_follows_…` and `test_a_newcomer_…` failed before. `test_revoking_a_superfluous_key_…` and `what_one_request_entrusts_…` in `cli/fresh_keys.rs` guard the other side.

## What it cost

Some hundred characters in a request that follows a void one. The sponsor's `before-KEY` now holds the whole request.

What is left: more than four void requests, or a newcomer's more than one; a newcomer that has tried to meet in between, and whose sponsor is no root; and apps, which keep no request.

## The independent check

Crafted requests broke it: [bug 156](bug-156-a-crafted-request.md). Reading found no way to have a key in use ended, since a device entrusts only keys that it has put aside. A folder that is copied to a tablet and then joins again does entrust the tablet's key, but it holds that secret too.

`enroll-all` now keeps a newcomer's request as `enroll` does. It takes no rescues. `test_a_newcomer_whose_second_request_was_in_a_batch` failed before.

A second check ran `enroll-all` dry, and then twice, and revoked the new key at a root. The earlier key stood until then, and was ended afterwards.
