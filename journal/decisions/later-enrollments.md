# A yes for a key that is enrolled after the meeting

## The problem

A witness need not tell of a revocation if neither side has that key's enrollment. So an agreement spoke only for the enrollments that its meeting had shown.
Every key that was just handed in was refused, and a signed request that carried its chain was useless.

## The options

| option | result |
| --- | --- |
| any complete meeting speaks for later enrollments | wrong: an orphan beyond its room stays behind. 89 of 1,000 worlds of a model failed |
| send every revocation, with no rooms | modelled earlier: one flood then costs every device 8 MB, and still leaves some behind |
| **a meeting speaks for them if the digests of the revoked keys were equal** | no fault in the same 1,000 worlds, and no new byte on the wire |

Such an agreement has `shown` set to the whole log, future included. No reader of it changed.

## What does not prove equality

- **`Same` after a round of orphans.** It only says that no round follows. So it counts only before the first. The next meeting then usually does.
- **A digest that leaves something out.** A full disk may keep only a key's name, and such a witness still vouched for everything if the key was not enrolled. Its digest now includes the doubted keys.
  That costs it an empty round of orphans in each meeting. A new message would have saved the round, and added a number to the wire.
- **A peer of 0.1.0,** whose digest leaves out its spare and what it declined. It does not offer the summed digest, which is how it is known.

The planted bugs `same-after-a-round-counts` and `digest-omits-doubted-keys` are the first two. No test has the third.

## What it gives up

An older meeting with equal digests gives the yes, even if a later witness holds the revocation and that stayed behind (limit D). The answer names the older witness, which had not heard.
To let the later meeting cancel it would let any peer stop these answers, by sending another digest.

## Measured

In [the count of refusals](resuming.md#the-share-of-refusals), 2 of 5,870 new subkeys were refused on Android, none as `enrolled_since`.

## Restated tests

Each pinned the refusal after a meeting with equal digests. No name changed.

| test | what differs |
| --- | --- |
| `late_enrollment::a_new_key_is_refused_by_name_until_the_next_meeting_and_silences_no_team`, `but_a_late_admin_that_makes_a_conflict_there_does` | The witness has one orphan, so there is a round. The assertions are the same |
| `late_enrollment::a_handover_of_a_key_that_the_last_meeting_showed_stops_no_answer`, `a_late_enrollment_elsewhere_does_not_silence_a_team_that_has_had_many_admins` | The same. They passed without it, but no longer reached their rule |
| `requests::a_request_can_carry_what_a_fresh_verifier_lacks`, `handover::a_device_that_hears_of_the_revocation_first_still_gets_its_new_chain` | Each runs twice: the old refusal after a round, and a yes without one |
| `requests::the_largest_request_that_can_be_signed_is_read`, `access::a_request_is_let_in_once_and_not_after_its_key_is_revoked` | The yes comes at once, without the further meeting |
| the console's `it does not claim to answer for a member about whom it refuses` | The admin restarts, and her one meeting has a round. The assertions are the same |
