# Bug 2025: a restart at rest stops all answers after many idle meetings

Status: fixed

**Found by** independent checks of the clients and of the store. **Fixed.**

With `never_restored`, each meeting removes the note at rest. To spare the flash, the next was put off by up to two minutes after 32 meetings that brought nothing. A stop or a kill in that time cost a meeting, against the manual.

That limit and its cap `idle_notes` are gone, and an orderly stop writes a note that is due. To write it only at a stop would have left the kill.

**Cost.** Each idle meeting makes and removes one file of one block, with no sync. That is new only for a device with more than 30 meetings an hour. The wear was not measured.

The test is `idle_meetings_sync_nothing_and_each_leaves_a_note`.
