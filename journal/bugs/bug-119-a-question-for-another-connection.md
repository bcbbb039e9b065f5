# Bug 119: a TLS handshake was asked about another's key

Status: fixed

**Found by:** an independent check of the fix of [bug 66](bug-66-clock-terminal-and-tls.md).

## How it showed

An app served the crate's configuration and one of its own on one thread, both with a `Verifier`. A thief held its handshake across its revocation, and completed it.

## Cause

A verifier left its question with the last wrapped decrypter that had run on the thread. An app's own configuration has none, so that was another connection's. There it took the place of the right question. On an open connection it would have ended that when the other key was revoked.

## Fix

Only the verifier inside one of the crate's configurations leaves a question.

## Test

`a_handshake_of_another_configuration_…` in `cli/tls.rs`, which failed before. The program has no such server, so it was shown with the crate alone.

## What it cost

Nothing.

## The independent check

The first was by reading only, and it found nothing. A verifier in an app's own configuration still asks at the peer's signature.

A second check ran the crate with QUIC on the same thread, and broke it: [bug 203](bug-203-a-handshake-over-quic.md).
