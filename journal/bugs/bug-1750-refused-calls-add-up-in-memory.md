# Bug 1750: refused calls add up in memory

Status: fixed

**Fixed.** No answer is wrong, and nothing is lost.

In [the run of 40,000](../decisions/whole-fleet.md#the-outliers) four machines had a device above 64 MiB. A sample does not name it. But at each peak a revoked or cut-off device of that machine had refused calls that overlapped.

Nine real processes of `e4c17e1a` show it, with 3 million facts. Eight hold the ninth's revocation, and it runs `meetsync meet` for several at once:

| calls at once | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| its peak in MiB, in two or three tries | 26 | 37 to 44 | **73 to 76** | **131 to 140** |

A refuser stays at 8 MiB, and the caller is back at about 10 after 3 s. Each call also takes it about 0.3 s of processor time, and the refuser 0.2.

The cause is read from the code, with no profile of the heap. To name its revocations fairly, a refused carrier sorts every mark of the store by sponsor (`drawn_markers`), anew in each call.
It yields its turn meanwhile, so the calls build their lists side by side, and `Handing::memory_bytes` does not count them. Only `max_meetings` bounds how many there are.

It matters for an honest device whose admin was revoked: a phone may kill it while it hands its revocations over. Building one list at a time should end it. That was not tried.

## The fix

`draw_markers` passes over the marks in the order of the tree, and holds at each level only the 8,192 that can still be drawn. By arithmetic that is under 1 MB for each level, whatever the store's size. The draw itself is as before.
`a_flood_is_not_held_and_leaves_its_neighbour_a_turn` tests that bound. The list is not counted against the meetings' memory.

`a_refused_call_does_not_hold_every_mark` counts all that both sides allocate in one such call, beside 20,000 sponsors. It allows 3 MiB, and with the old draw put back it saw 7.9 MB. So the cost was by sponsor, about 330 bytes each, which for 40,000 is most of the 16 MiB.

An independent check measured nine real processes again, on a test build, with 200,000 facts and the marks of 40,000 sponsors. With 1, 2, 4 and 8 calls at once the caller's peak was 31, 32, 35 and 41 MiB. That of release 0.2.0 was 37, 51, 79 and 134.
