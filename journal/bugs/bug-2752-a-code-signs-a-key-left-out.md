# Bug 2752: `--seen CODE` signed the key that the dry run had left out

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

After `handover recover --except lost --dry-run`, `--seen CODE` without `--except` enrolled the lost tablet. `Takeover::leave_out` kept the basis of the whole plan.

It now names only the rest. The library signs if the basis is that of what it is asked to sign, or of the whole plan, which showed more. That covers `accept` too.

Test: `test_the_code_of_a_plan_signs_no_key_that_it_left_out`. Cost: that slip is refused.
