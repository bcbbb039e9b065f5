# Bug 1522: an orderly stop left an outdated note at rest

A daemon with `never_restored` heard a revocation while every write, rename and removal failed, and refused with `revocation_declined`. Its disks were mended, and it was restarted at once, with SIGTERM, as an operator would.
It then said that the key was trusted. The note from before the revocation was still there, since only maintenance tried again, every 10 s.

The daemon and the bindings now try once more as they stop. The test is `an_orderly_stop_just_after_both_disks_have_healed_leaves_no_outdated_note`.

After a kill before that next try, or a stop before the disks are mended, the yes remains. That is [limit A](../news-checked.md#the-note-that-no-disk-lets-go).

## On the real program

Still open. With strace failing every change of a file, a daemon gave no yes for the thief, was killed, and then said yes. The marked test is in `test_frozen_disks.py`. If only writes fail and the note can still be removed, the next start refuses, as it should.
