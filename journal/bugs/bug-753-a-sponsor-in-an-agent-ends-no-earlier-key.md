# Bug 753: a sponsor whose key is in ssh-agent never ends a stolen tablet's earlier key

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** a tester of the clients and connectors.

## How it showed

A tablet moved to such a sponsor, and was stolen before it heard. Its new key was revoked elsewhere, by the API. The sponsor heard of that, and the old key stayed trusted.

## Cause

The old key's revocation is sealed to the sponsor's key, and an agent can only sign. The program preferred the agent even where it had the passphrase.

## Fix

With `MEETSYNC_PASSPHRASE_FILE`, the secret is opened for unsealing. Signing stays with the agent.

## What is left

With the agent alone there is no secret to open it with, as with an app's key store. The cure would be a second key for sealing, named in the invitation, which changes two tickets and was not tried. `revoke` and the console still name the old key on any device, and end it where they are above it.

## Test

`test_agent_sponsor.py`. The case with the agent alone is expected to fail.

## What it cost

A process that is given both the agent and the passphrase now has the secret in its memory, and takes the time to decrypt it.

## How it ended

Nothing is sealed to the sponsor any more: see [one secret](../decisions/one-secret.md).
