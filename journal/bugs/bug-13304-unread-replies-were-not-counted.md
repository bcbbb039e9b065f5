# Bug 13304: the bound on unread replies did not hold

Status: fixed.

**Found by** the test of [bug 13301](bug-13301-large-pages-of-arrivals-take-no-turn.md). 140 clients each left 536 KB unread, and the daemon held all 75 MB, although the manual gives 64 MiB as the bound. By reading, release 0.3.0 has it too.

**Cause.** A reply is counted until its bytes are dropped. The wrapper that counts the API's connections did not pass on vectored writes. So hyper copied each reply into a buffer of its own, and dropped the counted bytes at once.

**Fix.** The wrapper passes them on.

**Cost.** The documented refusal now happens: once clients have left 64 MiB unread for 30 s, further large requests fail. Questions are not affected.

**Test.** `large_pages_of_arrivals_count_as_heavy_and_hold_up_no_usual_page`, which failed with only the other fix.
