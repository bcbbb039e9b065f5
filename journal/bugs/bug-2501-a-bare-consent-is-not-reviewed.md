# Bug 2501: the library's `enroll`, and the API's without a request, took a known or revoked key

Status: fixed

**Found by** an independent review of the design. **Fixed.**

## How it showed

Posting a trusted device's consent again with the role `admin` promoted it. A cut-off key was brought back likewise, although its thief would ask in the same way.

## Cause

The review was a call of its own. The bindings made it, the API only with a ticket, and the library's `enroll` and `enroll_request` never.

## Fix

Every enrollment passes `enroll_all_with_requests`, which now reviews it. `Terms` has the person's word, and the checks in the API and the bindings are gone.

## Test

`test_bare_consents.py`.

## What it cost

A caller that enrolls a key again must say `even_if_known`, also in a retry whose first try counted. Each call now reads every team's roster, as the program's always did; not measured.
