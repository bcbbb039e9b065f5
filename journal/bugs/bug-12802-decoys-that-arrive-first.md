# Bug 12802: decoys that arrive first hide a device's earlier key

Status: open (wrong yes). **Decoys that hide a stolen device's earlier key.** Four stolen admins, or one with about 300 puppets, enroll a moved device's stolen key again. On a device that gets one of those enrollments before the real one, `revoke` can miss the earlier key, which stays trusted. It then says that its search was incomplete, and only a backup has that key's secret. Run `revoke` on the real sponsor's device.

It is what is left of [bug 292](bug-292-a-decoy-hides-the-earlier-key.md), whose file has the attempts. The order of arrival is the device's own, so a new or wiped device may get a decoy first. Reading every sponsor would let a thief decide how long `revoke` takes.

**Test.** `nor_do_decoys_that_arrive_first` in `library/device/earlier_keys.rs` is marked.
