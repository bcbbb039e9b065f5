# Bug 66: a clock set back, a file's name, and a held handshake

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
With the clock set back, the console stayed open. A file's name among the requests of `enroll-all` acted on the terminal. A TLS handshake that was held across a revocation was completed.

## Cause
The console's closing time was a date. The reasons for leaving a request out quoted its name unescaped. rustls asks about a key when that is shown, and the peer chooses when to send the rest.

## Fix
The console closes by the time since boot, which nobody can set and which runs during sleep. Control characters are replaced in those reasons, and in every command's error.

The verifier asks again at the key's signature, and at each later record of the handshake, at either end. rustls calls no verifier at the last message, but it must decrypt it. So the crate's configurations wrap the ciphers, and the verifier leaves its question with the handshake's decrypter (`last_record.rs`).
Failing the handshake where tickets are issued was turned down by reading: a thief who offers no resumption gets none. An open connection still outlives a revocation, as the crate says.

## Test
`test_console_time.py`, and `test_a_name_among_the_requests_does_not_act_on_the_terminal`. `tls::a_handshake_that_is_held_across_a_revocation_is_not_completed` failed before the ciphers were wrapped. `nor_is_one_that_either_end_holds_…` holds it at every seventh byte, beside an honest handshake on the same thread. Both fail if the decrypter does not ask.

## What it cost
A console is not kept open across a rescue's restart if that also upgrades the program from an earlier release.
A handshake asks at least twice. A configuration that an app builds itself asks last at the signature.

## The independent check
An escape in a name that was copied into the sheet is shown escaped too. The handshake was still open at that check.
A second check broke its mend with two configurations on one thread: [bug 119](bug-119-a-question-for-another-connection.md). The held handshake's test lost only its mark.
