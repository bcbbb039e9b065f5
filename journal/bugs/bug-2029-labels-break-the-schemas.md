# Bug 2029: with `Prefer: labels`, some responses break their schemas

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

Types that are arguments too refuse unknown fields, so their schemas forbade the `labels` that any response can gain. The description now leaves that rule out of every schema that a response names. The daemon refuses unknown fields as before.

`test_labels_fit_the_schema_of_every_response`, in `honest_refusals/test_read_rightly.py`, shows it. The cost: those schemas no longer tell a client of that refusal.
