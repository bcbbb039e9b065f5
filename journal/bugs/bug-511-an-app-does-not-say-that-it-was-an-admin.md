# Bug 511: `revoke` ended an admin's earlier key, and her team, if her device was an app

Status: fixed

**Found by:** a tester of the clients.

## How it showed

An app was promoted by a root, and enrolled someone. It asked its first sponsor, who had not heard, for a new key. Revoking that also revoked the old one unasked, and cut her team off. This is the third case of [bug 116](bug-116-the-wrong-earlier-keys.md).

## Cause

`Signer.request` never marked the old key as an admin's. It had no store to ask.

## Fix

It takes the open `device`, and asks the library's `may_have_been_admin`, which is the rule by which an old key does not revoke itself. Without a device, or if that cannot tell, the key is marked, so leaving it out ends no team. The program still goes by its own note of the keys that were an admin's.

An independent check found that a wiped app, which had caught up from that same sponsor alone, still left the mark off. So a store that was not made with the key must also have heard two peers or a root since its start, as in [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## Test

`test_a_promotion_that_the_sponsor_has_not_heard_of_…` in the bindings' `test_guards.py`, and the test after it. That check also found that a changed test in `test_with_the_program.py` had become weaker, and it is as strict as before again.

## What it cost

If an app gives no device, or one that has not heard enough after a wipe, its earlier key is only named, and a person must revoke it.
