# Bug 1802: a partial device takes an enrollment that it never passes on

Status: fixed

**Found by** [the simulator](../checks/the-last-100000-seeds.md): seeds 1800035953, 1810002040 and 1810006616, with `--partial`. **Fixed.** It needed no fault.

In the first, the coordinator of `north` has enrolled a key as an admin of `north/a`, and enrolls the same key as a subkey too. That is handed to a device which keeps only `north/a`, and is reported as stored.
The device then meets a whole one several times, each time with all that both keep reconciled, and the enrollment never crosses.

`Trust::is_kept` takes it because it can be the `via` of a fact that is kept. But its own address lies among the coordinator's subkeys, outside the spans that the device reconciles.
By the code, it crosses with a fact that rests on it, or once `keep` is widened. No wrong answer was seen: the key has the same chain in both roles.

**Fix.** The operator's enrollment is refused as `not_kept`, unless a fact that rests on it comes in the same call or is pending. It then crosses with that fact. The refusal names the cure: give it to a whole device, or widen `keep`. A peer's and a snapshot's are taken as before, since another store has them.

**Test.** `a_partial_device_passes_on_a_members_enrollment_as_a_subkey`.

**Cost.** One refused fact for each such enrollment, and no refused answer.
