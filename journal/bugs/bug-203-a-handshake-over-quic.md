# Bug 203: a handshake over QUIC takes the place of another connection's question

Status: fixed

**Found by:** an independent check of the fix of [bug 119](bug-119-a-question-for-another-connection.md).

## How it showed

One thread served the crate's configuration over both TCP and `rustls::quic`. A thief held its TCP handshake across its revocation, and completed it. The program has no such server, so it was shown with the crate alone.

## Cause

QUIC does not use the wrapped decrypter, though the verifier counts on it. So its question is left with the last connection whose record was decrypted on that thread.

## Fix

The wrapped suites have no QUIC algorithm, so rustls refuses these configurations for QUIC when the connection is made. There they could not have asked again after the signature in any case.

## Test

`a_handshake_over_quic_…` in `cli/tls.rs` failed before, and has lost its mark.

## What it cost

An app that used `server_config` or `client_config` for QUIC, which no document offered, must put the `Verifier` in a configuration of its own. That one never touches another connection's question.

## The independent check

It ran the test and its control, and only read the rest: both ready configurations take all their suites through the wrapper. The test's body is unchanged. It allowed for a refusal of QUIC before, so it now passes with no handshake over QUIC.
