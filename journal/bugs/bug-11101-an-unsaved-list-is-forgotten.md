# Bug 11101: a restart forgot a removal that a full disk had declined in an import

Status: fixed.

**Found by** an independent check of the store, on real daemons. No fix bred it.

A disk without a free block declined an imported removal. The daemon was stopped, space was freed, and after a meeting with a witness that had not heard it allowed the member.

**Cause.** The roster had a place in the list of awaited facts, so no gap opened. But the list could not be written, and only the gap has a marker that needs no block.

**Fix.** While no disk has the list, the marker names the causes of its unsaved entries. They open the gap only at the next start, since a running device still has the names.

**Test.** `a_list_that_no_disk_took_opens_it_only_if_the_device_restarts_first` in `meetings/same_facts/no_room/causes.rs`, and the failing writes of `dropped_removals.rs`.

**Cost.** A device that restarts before it could save the list refuses all teams until the import is repeated or the peer is met again. If the roster came with a signed request, or was lost to damage, that lasts for a period.
