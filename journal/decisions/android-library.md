# Linking the Android library with no NDK at hand

## The problem

The AAR's build had never run, and the library had been compiled for Android only as a static one, without BLAKE3's C. So nothing showed that it links, that Android 10 has what it imports, or that a phone with 16 KB pages can map it.

Debian's main archive and conda-forge had no NDK. conda-forge had Rust's standard library for Android up to 1.93.1, and we need 1.95. Both had Rust's sources.

## Options

| option | why, or why not |
| --- | --- |
| cargo-ndk, and a separate check of the link | The script that users run would still never have run |
| Stubs made from the library's own imports | They would accept any symbol, also one that Android lacks |
| **One script, given the NDK's compilers or stand-ins of the same names** | Chosen. The stubs come from a list of 78 symbols, which was made by linking against all that bionic's own lists give API 29 |

The stand-in is Debian 13's clang and lld, with glibc's headers. Two links failed first, both for Debian's build of the unwinder: it asks for `libpthread`, and calls four functions that only glibc has. A shim supplies those.
With foreign headers and that shim the result is a check, so its AAR has another name.

## What came of it

Stripped, the library has 9.0 MB for `arm64-v8a` and 10.3 MB for `x86_64`. Every segment is aligned to 16 KB, and so is the end of the read-only data. The check refuses the library that is built for Linux, which is aligned to 4 KB.
Each takes over four minutes on a busy machine, so this is in `scripts/test-platforms android` and not in CI.

[The mismatches with Android and iOS](platforms.md) were held against the code again, and each has its change. Only the restore without times of birth could be run: the device refused in all 6 cases.
[A backup from before the seals](../bugs/bug-181-a-backup-from-before-the-upgrade.md) stays open on such a system. Nothing was loaded on Android, and no real NDK has run the script. Its branch for one was run with the stand-in laid out as an NDK, against the final list.
