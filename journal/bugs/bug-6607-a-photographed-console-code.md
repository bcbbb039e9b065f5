# Bug 6607: a photograph of the console's code gives an admin's powers

Status: fixed

**Known** since the console could be opened on a phone. **Fixed** by [pairing](../decisions/console-pairing.md).

Whoever used the code first got the token. A second use closed the link, but a stranger on the same Wi-Fi could revoke and enroll until then.

The tests are the last three of `phone.test.js`, the rescue from a phone in `tasks.test.js`, and `Pairing` in `nothing_unasked/test_true_statements.py`.
