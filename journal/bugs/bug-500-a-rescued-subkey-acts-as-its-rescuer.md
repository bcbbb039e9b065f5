# Bug 500: a rescued subkey acted as its rescuer

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

A phone was a tablet's subkey. After a plain `enroll` of its rescue by a coordinator, it was allowed in every team that listed her. If she had compacted, it became a device.

## Cause

`enroll` inherited the role `subkey`, which acts as whoever sponsors it. With no old enrollment it took `device`.

## Fix

Without `--role`, a subkey stays one only under the very key that it acted as. Under another, or if the old role is not known, `enroll` refuses and says what each role would give.

## Test

`test_hurried_use.RoleOfARescuedSubkey`.

## What it cost

One more option in those cases: also for an ordinary device whose old enrollment the sponsor lacks, and for a tablet that has a new key and rescues its own subkey. The request does not say the old role, and a thief would lie.
