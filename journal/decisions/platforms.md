# What we assume of phones and other systems

A review held the code against the systems' own documents and sources, and found 17 mismatches. Nothing here has run on a phone. Those of the store and the daemon are in their own entries. These are the rest, each with what was read again before it was changed.

| assumption | what was read | the change |
| --- | --- | --- |
| `onMtuChanged` always ends an operation | Android's reference: it also comes "in response to a connection event" | It ends one only after a request |
| JNA 5.13 is enough | JNA's issues 1618 and 1647: 5.14 and 5.16 crash with 16 KB pages | 5.17, and our own library is aligned to 16 KB |
| A lock may be held anywhere on iOS | Reports of `0xdead10cc` in GRDB (957) and Realm (8017), all in App Groups | The guide demands the app's own container |
| No privacy manifest is needed | Apple's reasons as other packages quote them: `E174.1` for free space, `C617.1` for a file's times, `35F9.1` for timers | The Swift package has one |
| The schedule's wait runs during sleep | Our own code: it waits on a condition variable | See below |
| Any rustls 0.23 will do | The sources: 0.23.15 lacks `requires_raw_public_keys`, and 0.23.16 has it | The least version is 0.23.16 |
| A refusing ssh-agent is locked; the permissions' list is whole; the example for sshd fits the package | The review alone, which ran the first | The message and the documents |

The Android transport was compiled again against Android 10's sources. The changes to the Swift package and to the AAR's build were not built.

## The beacon

A beacon that outlasts its address links two addresses. An alarm could wake the schedule, but Android puts alarms off while it dozes, and a wake lock costs battery. Instead the advertisement itself gets a duration of 300 s, which the radio counts. Its end is reported to the app, which asks the schedule for the next. If that report is late, the phone is silent for a while, which is the safe side.
