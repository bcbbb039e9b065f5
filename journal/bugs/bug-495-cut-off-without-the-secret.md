# Bug 495: a cut-off device that lacked the members' secret was never told

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
Two tablets were provisioned from a snapshot with no welcome, and kept each other fresh. Their admin was revoked. One met the root four times, and went on saying yes for that admin.

## Cause
Its request for the secret got the answer that nobody can open, and no meeting followed.

## Fix
A former member gets a signed parting secret in place of the real one, and the two [begin the meeting again](../../docs/protocol.md#the-members-secret) under that. It is then refused like any other: it is told why, and hands over its revocations.
A device with no secret gives it the stand-in. A key whose revocation was declined no longer gets the real secret either.
The revocation itself would not do as the answer: one with a cosigner does not fit, and the answer's size must not vary.

## Test
`thieves/witnesses/without_secret.rs`. One of those replays such a call to two devices, byte by byte.
`no_stranger_subkey_revoked_or_cut_off_key_gets_the_secret` demanded that a former member prove no key. It now demands that it does, and is refused with no facts. The rest of it is unchanged. A test of the bindings counts one more signature.

## What it cost
One more signature at each start, and a round trip in such a call. A revoked key that never had the secret can now hear an announcement and ask for a chain, like one that has it.
The carrier must hold an enrollment of the device: [bug 497](bug-497-strangers-without-the-secret.md). With an earlier release on either side, nothing changes.
