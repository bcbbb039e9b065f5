# Bug 2772: a guardian under a second sponsor cannot always ask the first guardians

Status: open (stall). A key with two sponsors can have two sets of guardians. Guardians who run release 0.2.0 refuse to cosign a petition that names the other set. And the console counts a guardian who is in both sets towards only one of them. Upgrade the guardians, and use the command line.

**Found by** an independent check of the handover's fixes. **Partly fixed.**

The fix of [bug 2753](bug-2753-second-guardians-cannot-revoke.md) bred it. Ana's petition now names her own fellows. If they are away, and she asks the key's first guardians, her console calls their true answers forged. The bindings use the same `is_genuine`. Guardians on 0.2.0 refuse to cosign it.

The command line works if the guardians are upgraded. So does a petition by one of the first guardians, or by a device that is no guardian.

A plan names one enrollment, and the console keeps answers apart by it. To loosen `is_genuine` would mix the answers of a thief's guardians with the real ones. So `Device::plan_for_guardian` gives the same plan by an enrollment that names the signer. The console applies it to each answer that it scans, and to each petition, so that a first guardian can also agree there.

Test: `test_her_console_takes_the_answer_of_a_first_guardian`. It adds no refusal.

An app must call it too before `is_genuine`. Guardians on 0.2.0 still refuse such a petition.

The console also counts an answer under one enrollment only. If its signer is a guardian under both, he and a first guardian never make a quorum there, though the command line takes the same answers. `GuardianUnderBoth` is marked. No fix was built: the page would need every plan that names him.
