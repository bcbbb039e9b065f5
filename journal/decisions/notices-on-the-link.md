# A notice that overtakes its key's enrollment

## The problem

A trace of one meeting beside a live flood showed 258 KB of facts for 200 junk keys. Each key has an enrollment, a revocation and a notice, which pack into about 390 bytes. It took 1,290.

A notice is packed against the enrollment of the key that it revokes. But notices lie in the last tier, and the enrollments of a flood wait for the usual difference. So the notices came first, and each was sent three times:

| attempt | bytes | outcome |
| --- | --- | --- |
| packed | 143 | The peer lacks the revoked key's enrollment, and says only that one is missing |
| with its author's enrollment | 498 | The same, since the wrong one was added |
| raw, with its whole chain | 955 | Taken |

The sender also concluded that the peer might lack every enrollment since the author's, which may be years old. So later facts of that meeting took their chains along, honest ones too.
Any honest key that is enrolled and revoked while a peer is away can cause the same. Earlier benchmarks missed it, since their floods had no notices.

## What changed

If a notice is reported as missing an enrollment, the sender blames the later of the two, which is nearly always the revoked key's. It sends the notice again with its revocation whole, in about 310 bytes.
Further notices go that way at once if their keys' enrollments seem to be lacking. The wire is unchanged, and 077a285c reads that form.

Real processes with 3 million facts, on the standard link. Both held 5,000 junk keys of one team admin, and each brought 100 more to each of ten meetings. The two builds took turns on four cores, with the machine's load at 58 to 80. These are the means of both sides together, for three seeds:

| | before | after |
| --- | --- | --- |
| KB on the link | 303, 278, 292 | **180, 164, 178** |
| CPU ms | 616, 544, 574 | **515, 460, 477** |
| syncs | 340, 320, 329 | 288, 278, 276 |
| KiB written | 363, 362, 362 | 657, 658, 655 (worse, and not traced) |

That was the lab's row `cost-150`, with its everyday facts replaced by a thief's. The builds had neither commits by runs nor the end of the flush for each roster, and the later one had four other small commits.
In virtual time, `bounded_floods/notices.rs` fell from 942 bytes for each key to 620.

**The thief's share in the row `airtime` did not fall:** 31.6% before and 31.9% after, in one run each. That flood never runs dry, so it fills the same meetings with more junk. Nor did the change help twelve devices in virtual time that were fed 25,000 such keys in large batches: the flood took 143 MB before and 142 after. Presumably the marks come first when so many differ. So the gain is in meetings that differ by some hundred keys.

## What is left

| in the traced meeting | bytes | why it was left |
| --- | --- | --- |
| the revocation crosses twice, once whole in the notice | about 170 for each key | To send the enrollment first, the queue would have to pull it out of a span that has not been asked about |
| probes: each side names the keys that it trusts below the thief, subkeys included | 23 KB | They are what finds an honest revocation among the junk. They could skip the spans that are already agreed, which was not tried |
| sketches, lists and parts | 21 KB | |

The CPU is still many times the limit for 600 facts, and was not profiled again.
