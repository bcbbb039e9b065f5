# Bug 1761: a refusal about a subtree that the witness saw fall during the meeting

**Found by** the history checker, on `215e0d4c`: one violation of line 11 in 60 s with `--partial --disk-mb 400 --fill-gap 20 --fault-gap 3`. That run had 5,898 answers, and no other violation.

1. A partial device holds an admin of the scope `north`, and trusts it. The admin is revoked elsewhere.
2. The device calls a whole peer that is paused, and has never heard of that admin.
3. The peer wakes. During this meeting, others bring it the admin's enrollment and its revocation.
4. The meeting ends as `partial`, with that admin as `unsettled`, and advises to meet again. The revocation has not crossed.
5. The device refuses the roster of `north/team-0` as `not_agreed`, and names that subtree. It finishes no other meeting in that period.

**This is probably the judge's mistake.** The admin could sign that roster, and its subtree was not agreed on, so the refusal is safe and its reason true.
But `is_answer_due` in `checker/contract/refusals.py` excuses an unsettled subtree only if the link went down, and `may_rest_on_a_thief` counts only the keys that flood.

That was read from the record. The story was not staged, so why the subtree stayed unsettled is inferred. The judge is unchanged, and the run was not repeated.
A narrow excuse would need the meeting to name the subtree, and the peer to have learned of its fall during that meeting.

## A later try to stage it

The story was played in the library 192 times: with a whole and a partial device, either side dialing, and the enrollment and the revocation arriving up to 60 ms apart, at each 25 ms of the meeting. No meeting left the admin unsettled, so the record had a further cause, and there is still no test.
If its reason was that too much had changed, the schedule now dials again after 2 s, as for [bug 1770](bug-1770-two-meetings-at-once.md).
