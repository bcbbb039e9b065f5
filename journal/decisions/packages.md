# Packages

## The problem

An app had to gather generated sources and a native library by hand. The Swift source had never been compiled, nor the service started.

| decision | options | why |
| --- | --- | --- |
| the wheel's hints | UniFFI's own; a stub written by hand; **a stub derived from the generated module** | With UniFFI's own, mypy rejected the guide: it sees neither `MeetsyncError.Stale` nor an event's fields, and an argument with a default takes any object. One written by hand would fall behind. `stubtest` compares the derived one with the real module |
| building the wheel | maturin; **hatchling and auditwheel** | maturin runs its own build and generator, and was not timed. Packing what `scripts/bindings` has built adds about 10 s to the tests, and ships the files that were tested |
| the Debian package | cargo-deb; **dpkg-deb** | It is a few files, and dpkg is already there |
| the service | the system's, with an account of its own; **the user's** | Only a folder's owner can reach its daemon, so a system service would need sudo for every command |
| testing the service | running its command; **two boots under QEMU** | Only systemd applies the unit's restrictions, and only a boot shows that it starts with nobody logged in. It takes 160 s on three cores, with the guest's installation |
| Android's API | Debian's `android.jar`, which is API 23 and lacks L2CAP; stubs of our own; **Android 10's sources, from Debian 11** | Our own stubs would only repeat our guesses. The sources have hidden members too, so the compiled classes are checked against Android's list of its public API. That caught a planted hidden call, and a planted method of Java 9 |

**What failed.** The check for iOS stopped at BLAKE3's routine in C, which needs Apple's compiler. The checks for iOS and Android leave it out; a real build has it.
UniFFI's module map names Apple's modules, so the Swift package has a plain one.

**Not to be had:** Android's NDK, SDK and emulator, and a Mac. [What that leaves untried](../../docs/packages.md).
