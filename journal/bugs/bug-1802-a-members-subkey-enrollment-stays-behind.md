# Bug 1802: a partial device takes an enrollment that it never passes on

**Found by** [the simulator](../the-last-100000-seeds.md): seeds 1800035953, 1810002040 and 1810006616, with `--partial`. It is open, and needs no fault.

In the first, the coordinator of `north` has enrolled a key as an admin of `north/a`, and enrolls the same key as a subkey too. That is handed to a device which keeps only `north/a`, and is reported as stored.
The device then meets a whole one several times, each time with all that both keep reconciled, and the enrollment never crosses.

`Trust::is_kept` takes it because it can be the `via` of a fact that is kept. But its own address lies among the coordinator's subkeys, outside the spans that the device reconciles.
By the code, it crosses with a fact that rests on it, or once `keep` is widened. No wrong answer was seen: the key has the same chain in both roles.

A peer's enrollment needs that exception. The operator's could be refused as `not_kept` unless a kept fact comes with it, which was not tried.

The marked test is `a_partial_device_passes_on_a_members_enrollment_as_a_subkey`.
