# Bug 1760: a repeated revocation is refused, and stops an import

Status: fixed

**Found by** an independent check of the fix of [bug 1640](bug-1640-held-in-the-log-alone.md), which caused it. **Fixed.**

Until the store has been checked against its second copy, a call fails if it has a revocation of a key that is revoked already. That has two further effects.

- **`import` stops there.** It says so, and exits with 2. But a new revocation in a later part or bundle is not read, where it used to be stored. Once the disk has room, the device trusts that key until the import is repeated or it meets a carrier.
- **That check is also the last step of every repair.** `POST /v1/facts` then gives `damaged` for such a call, although it takes the same call before and after. With 24,000 revocations that lasted 0.8 s in a dev build. The doc comment of `Device::add_facts` does not mention it.

Nothing that was acknowledged is lost, the reasons are true, and the same call succeeds once the check is done.

## The fix

After any error of the disk, `import` goes on with the revocations of the later parts and bundles, and then ends with that error. So a failing import takes longer. The test is `test_an_import_goes_on_to_a_new_revocation`.

In the last step of a repair, a call with a repeated revocation now stores its new facts, and then does that step itself: it checks the store against the second copy, and fills the copy. So it waits for as long as it used to fail. The test is `a_revocation_that_is_repeated_in_the_last_step_of_a_repair_…` in `only_copies.rs`.
