# A check of the console, open connections, and the fixes to the tools

Someone who wrote none of the code read the fixes of bugs 81, 735, 763, 1015, 2027, 3383, 3384, 4421, 5050, 5104, 6600 to 6607 and 6700, and tried some of them on real processes. The judgements are model-labelled.

## What broke

| what | outcome |
| --- | --- |
| With a wrong `--dir`, the SSH hook let a login in and never ended it | Fixed: [bug 7000](../bugs/bug-7000-a-hook-with-the-wrong-folder.md) |
| After any admin's revocation, every `revoke` warned of a new key | Narrowed: [bug 3383](../bugs/bug-3383-a-wiped-device-calls-its-lists-complete.md) |
| The API and the bindings signed a second label, which lists never show | The library refuses it: [bug 6605](../bugs/bug-6605-commands-state-what-is-not-so.md) |
| The checker demanded `forgotten` of release 0.2.0, which says `expired` | The recorder notes the release, and only such a run may say so. A mixed run of 60 s then had 4 `expired`, 2 `forgotten` and no violation |
| The test of a Btrfs rollback was skipped without btrfs-progs | The suite installs that |
| A device whose key store refuses can still be recognised | Two more attempts failed, so [bug 735](../bugs/bug-735-a-recorded-knock-tells-listeners-apart.md) stays open |

## What held on real processes

- **SSH,** under sshd 9.2 with accounts and PAM of its own, and a daemon under another user. A revocation ended a terminal, a bare forwarding, a cut-off key's login and a subkey's. The hook left no file of root's in the folder. A wipe of the store, and a daemon that was paused for 12 s, ended no honest login.
  A key that was cut off and compacted away while the daemon was down kept its connection until the daemon's next meeting, as the manual says.
- **Pairing.** Of six entries at once, exactly one counted, in each of 25 rounds. The phone got in only in the 5 rounds in which that was the right one. Before pairing, its token got 403 on every path of the API that has no parameter.
- **Bug 4421's guard** refused by the command and by the API.
- **Bug 5104.** A request and its bundle together ended all nine subkeys.
- **The bindings:** 102 Python tests, 8 of Kotlin, 8 of Android's link, and the wheel.

TLS and the fixes of bugs 81, 763, 1015, 2027, 3384 and 5050 were only read, and their own tests run. So were the console's pages. Swift and newer versions of sshd were not run.

## Second opinions

**The parts of the log in `reach`** are sound. A part ends before any pending fact that the peer's facts release. The one record that a commit adds by itself, a quiet revocation that is added again, is never the first to revoke its key, and only that one is looked up. A part is noted only after its commit, and the cursor covers its end. An older store under a newer `reach` file named no peer. Nothing simpler tells two meetings at once apart.

**The cap of 64 teams in `answers_own_team`** errs only towards "no", applies only while the device is partly stale, and changes only wording. A fresh coordinator of 70 teams said yes. By reading, two things remain. A team of which the device holds no roster is not asked about. And names that only begin like her scope are scanned without a cap, within their signers' allowances.

## The changed tests

Each is as strict as before, apart from the behaviour that had to change, and no limit, seed or workload was altered.
`test_every_reading.py` excuses a false `must_disconnect` only for a key that the device does not know. Three tests of `later-keys` would have passed with any new field in the reply, and now read `is_complete`.

Each fix was then switched off:

| bug | tests that failed |
| --- | --- |
| 735, 4421, 5050 | one each |
| 1015 | both of the bindings' tests |
| 6700 | three in the library, both of TLS, and the one with sshd |

## The limits

| bugs | judgement |
| --- | --- |
| 2, 16, 17, 20, 25, 69, 81, 83, 772, 1320, 2353, 2400, 2607, 3384 | Each has two histories that a device cannot tell apart, or a bound that any design has |
| 5104 | The same. It now says that the figure is not forced |
| 1015 | It claimed that the device looks like a newcomer, which is false if the folder survives. It is reworded, and that case has a marked test. It is a limit of the library only: an app that has kept the request can hand it in |
| 2652 | The revoked admin's half is forced. **The other half has no two histories:** the device sees the undone removal. It follows from the rule that the highest version wins, which limit F has always stated. The status now says that this is no impossibility |
