# Bug 4501: a full disk keeps only the name of a notice, although the home has room

**Found by** the simulator, `--bulletins --seed 4200010185`, which fails on `2d3048cc` too. **Open.**

A device has been repaired, has not caught up, and has a bad sector in its home. With a full disk, it is handed a notice that revokes a trusted key, and an enrollment. It refuses both as `DiskFull`, so nothing is acknowledged. In the end both homes have the key's name, but not its revocation, and hold only 443 bytes of revocations. So the revocation is not in force once there is room. The device refuses, and the contract's judge passes the seed.

Why only the name is kept was not traced. The callers of `keep_names_of` are the place to begin. No fix was tried.

**Test.** `a_notice_that_a_full_disk_declined_comes_into_force`, marked.
