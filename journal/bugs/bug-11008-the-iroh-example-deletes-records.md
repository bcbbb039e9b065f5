# Bug 11008: the iroh example deleted the records whose names began with the name that was set

Status: fixed.

**Found by** an independent check of the connectors. After `bed10`, `bed11` and then `bed1` were set, a restart showed only `bed1`, on the writer and on its peer.

**Cause.** The example used the bare name as the key. In iroh-docs, an entry deletes its author's older entries whose keys begin with its own.

**Fix.** Each key ends with `=`, which no name can hold. Records that were stored before are still read.

**Test.** `test_a_record_leaves_those_alone_whose_names_begin_with_its_own`.
