# Bug 12651: revoked keys with two sponsors crossed in every meeting

Status: fixed. It was bred by [the search for keys](../decisions/searching-for-keys.md), and was never released.

**Found by** three tests in `thieves/bounded_floods/shared_keys.rs`, just after that change. Two thieves had enrolled the same 8,000 keys, and a meeting with a full device sent 1 MB of them and was cut.

**Cause.** The device probed for the keys that it lacked, and a probe is answered with a key's first enrollment. So only the first sponsor's wait came to last. The keys that were listed under the second went on being fetched, and found no place.

**Fix.** The request names the span, and is answered with the enrollments there. The search also keeps only one question open while its lists bring keys.

**Tests.** Those three, unchanged.
