# Bug 810: `stale_after = "30M"` kept a device fresh for 913 days

Status: fixed

**Found by:** a search through what users of other systems have reported.

`humantime` reads `M` as months. It also joins digits across a space, so `1 30m` was 130 minutes. Either made a device answer from trust far older than its operator meant.

One reader now refuses both forms, for the settings and for every option. See [what people type](../decisions/typed-and-saved.md). The tests are in `duration.rs`, and `Settings` in `test_typed_and_saved.py`.
