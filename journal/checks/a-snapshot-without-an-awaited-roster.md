# A device that awaits a roster still signs snapshots

A device that has lost or declined a removal [says so in each meeting](../bugs/bug-4100-a-witness-lacks-a-roster.md), but not in a snapshot or a whole bundle. We suspected that whoever catches up from one would allow the removed member. **The signature adds no yes.**

Two new gates caught up from a root whose full disk had declined a removal. One was then asked about that member.

| caught up from | at once | after meeting the root | after meeting the other gate |
| --- | --- | --- | --- |
| a snapshot | refuses | refuses | allows |
| a bundle | refuses | refuses | allows |
| a meeting | refuses | refuses | allows |

An attestation is no agreement, so each answer still needs a witness. The other gate is a witness that has never heard of the removal, which is limit B. Provisioned gates whose keys were not new, or whose snapshot a tablet had signed, refused in all three columns.

**Withholding the signature was rejected.** The gates would catch up in a meeting, and give the same yes. And one damaged roster would keep a device's backups from catching anyone up.

The tests are `nor_does_its_snapshot_or_bundle_give_a_yes`, and the marked `nor_does_the_word_of_a_device_that_has_caught_up_from_it`. A roster that damage has taken was not staged with gates.
