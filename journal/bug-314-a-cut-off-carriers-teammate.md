# Bug 314: a cut-off carrier does not hand over the revocation of a teammate

**Found by:** an independent check of the fix of bug 20. It is older than that fix, and **open**.

## How it showed

On real daemons, an admin revoked a lost tablet, told one other tablet, and was then revoked itself. That tablet called a depot, and was refused. The root then enrolled the lost key, and the depot said yes. With the admin left alone it said no.

## Cause

From a refused peer a device takes only the revocations of keys that it trusts, as promise 3 says. The lost key was cut off there. So this is [bug 13](bug-13-revocations-left-behind.md), with a carrier that gets no meeting. It ends when the carrier is rescued, or its facts are exported.

## Why it is open

No fix was built, and it is not shown that none is possible. The refuser could also ask for the named keys of which it holds a dead enrollment.
But it cannot tell the honest tablet from a key that the stolen admin has made. A thief could then put orphans on every device after its own revocation, with no accomplice, and those hold up complete meetings ([bug 145](bug-145-a-flood-of-names.md), [bug 146](bug-146-a-large-dead-subtree.md#what-it-cost)). That wants a bound of its own, and a change of promise 3.

## Test

`a_cut_off_carrier_hands_over_the_revocation_of_a_teammate` in `thieves/wrong_yes/cut_off_behind.rs` is expected to fail. Its control passes.
