# Bug 66: a clock set back, a file's name, and a held handshake

## How it showed
With the clock set back, the console stayed open. A file's name among the requests of `enroll-all` acted on the terminal. A TLS handshake that was held across a revocation was completed.

## Cause
The console's closing time was a date. The reasons for leaving a request out quoted its name unescaped. rustls asks about a key when that is shown, and the peer chooses when to send the rest.

## Fix
The console closes by the time since boot, which nobody can set and which runs during sleep. Control characters are replaced in those reasons, and in every command's error.

**The handshake is not fixed.** Asking again at the key's signature gains nothing, since the thief then holds back only the last message, and at that rustls calls no verifier. It gives the thief what a connection that was opened a moment earlier does. So an app must ask about `peer_key` before each thing that matters, as the crate says.

## Test
`test_console_time.py`, and `test_a_name_among_the_requests_does_not_act_on_the_terminal`. `tls::a_handshake_that_is_held_across_a_revocation_is_not_completed` is expected to fail.

## What it cost
A console is not kept open across a rescue's restart if that also upgrades the program from an earlier release.

## The independent check
An escape in a name that was copied into the sheet is shown escaped too. The handshake stays open. In rustls 0.23 a server that gets the last message calls out only to issue tickets: the session store sees the key but cannot fail the handshake, and the source of randomness can fail it but sees no key. That was read, and no fix was built.
