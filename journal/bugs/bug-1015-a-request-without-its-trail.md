# Bug 1015: a request without its trail hides the earlier key

Status: open (wrong yes). **An app's device moves to a new key, and the only proof of its earlier key is lost.** Its request reached the sponsor without the list of earlier keys. Then its folder was wiped before its first meetings, or the app had made the request without an open device and was killed before it opened one. No admin is told of the earlier key, which stays trusted. An app that saves the request with its key can hand it in again.

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes.

## How it showed

A bystander cut a photographed request off after its consent, and mended the checksum. The key on both screens was the same, so the sponsor enrolled it, as a newcomer. No device named the earlier key, not even the one that had moved. After `revoke` of the new key the old one was still allowed. The whole request, shown again, changed nothing.

## Cause

The consent's bytes are fixed, and do not cover the trail. A newcomer's request of release 0.1.0 looks just like the cut one. A sponsor of that release has the same effect after a void request, since it reads only the last key.

## Fix

In part: the device's own `status` reads the trail in `secret.key`, and `enroll` passes a trail on that was missing. To tell the admins unasked, the device would have to publish the trail itself, and each `status` of an admin would have to read every device's facts. We left that, since the old secret is erased, and only a backup has it.

## Test

`RequestWithoutItsTrail` in `test_nothing_unseen.py`.

## Measured

A trial made a root's `status` look for a word below every admin and device, as it would if each had published one. At 3 million facts and 40,028 members, each of three calls took:

| | reads | MB read | processor time, in a dev build |
| --- | --- | --- | --- |
| today, where nobody has moved | 2,802 | 2 | 0.02 s |
| below every admin | 15,431 | 45 | 0.06 s |
| below every device too | 364,200 | 1,351 | 1.1 s |

The last is the remedy's cost once every team has had a move, since the search skips teams with no word. The publishing itself was not built.

## How it ended

**Fixed.** A running device now publishes its trail itself (`Device::pass_on_earlier_keys`), if an earlier key is trusted and no live sponsor has named it. It is the same kind of fact as a sponsor's word, so release 0.2.0 forwards it. An admin's `status` finds it through the index of who has signed such kinds, and so reads no device that has said nothing. Only a device's first word on itself counts there, so a stolen tablet cannot crowd out others.

It costs one small fact, only where the word was missing. The further reads of `status` were not measured. A partial device no longer calls a list of earlier keys complete unless it keeps that device's scope.

A device with no daemon does the same before each `meetsync meet`: `test_also_by_a_device_that_runs_no_daemon`. That costs one read of `secret.key`, and one more small fact after an ordinary move by a welcome. An app must still call `pass_on_earlier_keys`, since only it has the request.

## The bindings

**Fixed.** To leave the call to the app was no fix. `Signer.request` now saves the request in the file `requests` beside the store, durably and before it revokes any subkey. The background thread passes its earlier keys on, as the daemon does from `secret.key`.
Without an open device the `Signer` holds the request, and opening a device with it saves it. The same covers a disk that was full at first. The file keeps the present key's request and the newest, since an app may abandon a move.

| option | why not |
| --- | --- |
| the old key signs the word as a fact | An abandoned request would mark a key that is in use as given up |
| make the request an argument of `open_invited` | It breaks apps, which could still lose it |

A second opinion asked that the file be durable before the first revocation, and outlast `provision`. The first holds. The bindings provision only an empty folder, which is a wipe.

Tests: `test_earlier_keys.py` in the bindings. Cost: one small file after a move, and one look for it after each change.

**The rest is limit C.** A wiped device that has moved and a wiped newcomer have the same key store and the same empty folder, and their sponsors got the same bytes. Its test is marked.

An independent check added a marked test for the other case, a request that is made without the device. It also corrected the status: such a folder still has the old key's store, so it does not look like a newcomer's. It looks like one on which another owner's key was opened, and no admin could act on that.
The limit holds for the library, not for the app: one that has saved the request with its key, as the manual asks, can hand it in.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## An attempt: every request signs its list

That review proposed to sign the list of earlier keys in the request. A moved device does so already. What is missing is a newcomer's signature for an empty list, and a sponsor who refuses a request with neither. [The patch](bug-1015-demand-a-signed-list.patch) adds both to the library and the program.

A request that has lost its list has the bytes of a newcomer's request of release 0.3.0, so a sponsor can only refuse both. With the patch the real program enrolled its own newcomer, and refused one of the real 0.3.0. Nine of the library's 175 tests of devices fail. The marked tests were not run with it: they enroll a bare consent, which the patch refuses, as it would for every app that does so today.

It was rejected. A warning in place of the refusal would be no fix. It can be tried again once no supported release makes such requests.
