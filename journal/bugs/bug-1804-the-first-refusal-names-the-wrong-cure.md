# Bug 1804: a subkey with two sponsors is refused for the wrong reason

Status: fixed

**Found by** [the simulator](../checks/the-last-100000-seeds.md): seed 1810007704 with `--partial`. **Fixed.** No answer is wrong.

A device keeps `north/a`. With `kept_subtrees` at 1 it holds more than that, and so has two enrollments of one subkey: in `north/b` and in `north/a`.
In its first meeting after a power cut, it refuses about that key as `not_kept`. But the second enrollment is kept, so the cure is to finish a meeting, and not to widen `keep`. That breaks line 12 of [the contract](../../docs/promises.md).

By the code, `support_for_any_grant` gives the first enrollment's refusal. It should prefer any other reason to `NotKept`, which was not tried.

The marked test is `a_subkey_with_one_kept_sponsor_is_not_refused_as_unkept`.

## The fix

Any other reason now goes before `NotKept`, and the test has lost its mark. It costs nothing.
