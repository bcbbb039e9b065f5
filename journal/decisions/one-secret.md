# One secret for a device

A device that takes a new key erases the old secret in the same step. It keeps only proof that the old key was its own. No key revokes itself: the tools show the old key to the admins above it, and a person revokes it.

## The problem

In release 0.1.0, `join` put the old secret aside, and the device later worked out which of its secrets to revoke and erase. It judged by six kinds of side file and by their times, and a restore can change any of those.
Each fix added a file. The bugs that stayed open mostly ended in one of two ways: a stolen tablet held a second trusted key, or a restored admin revoked herself and cut off her team.

## The options

A model played 100,000 lives of a device, with moves, refused requests, backups, restores and a theft at the end. It has no signatures, and its "0.1.0" is a simplified copy. We ran it again for this entry.

| option | the thief has a trusted secret | of those, a second key | a subkey | a team is cut off |
| --- | --- | --- | --- | --- |
| 0.1.0 | 14,192 | 11,695 | 1,605 | 233 |
| one secret, and the request carries the old key's revocation of itself | 2,238 | 0 | 1,553 | 158 |
| the same, if every request is photographed | 1,981 | 0 | 1,408 | 409 |
| the same unphotographed, with the trail in a second file, and one `join` in ten killed | 2,348 | 0 | 1,567 | 164 |
| that, with one rename | 2,290 | 0 | 1,523 | 165 |
| one secret, and no self-revocation | 6,033 | 0 | 3,627 | 0 |
| that, and a sponsor above the old key revokes it unasked | 5,017 | 0 | 3,098 | 61 |
| **no self-revocation, and the request carries the subkeys' revocations** | 2,926 | 0 | 500 | **0** |
| both of the last two | 2,347 | 0 | 422 | 61 |

In every row, `revoke` named each secret that the thief still had. One secret by itself ends the second key. Dropping the self-revocation by itself ends the fallen teams, and nearly triples the rest. Carrying the subkeys' revocations wins most of that back.

- **The self-revocation was our first design, and was wrong.** Whoever photographs such a request can revoke up to eight keys, past the sponsor's check for admins. The honest rescue then needs `--even-if-revoked`, so admins learn to skip that guard.
- **`enroll --yes` does not revoke the old key,** for the 61 teams. A restored device and its sponsor can both be unaware of a promotion. A person is asked, and a script says `--revoke-earlier`.

## What was built

- **The trail** (`fact/trail.rs`). Each key signs for the next, and the newest signs the whole list, so a bystander cannot add a key of its own. It has eight steps of 97 bytes.
- **The request is the last line of `secret.key`.** One rename replaces both, and a backup has the two that belong together. The design had a separate file. This needs one file less, and "show the request again" needs no logic. The staged file has a fixed name, so no stray copy outlasts the next change.
- **Kind 11** passes the trail on, and counts only from the new key's sponsor. Kind 8 could not be reused, since there each old key signs for the newest, which needs its secret. A request of 0.1.0 still gives a fact of kind 8.
- **The rules are in the library:** `plan_move`, `review_requests`, `unrevoked_earlier_keys`, `revoke_earlier_keys` and `replaced_keys`. The program, the console and the bindings only word them.

## What we guessed wrong

- The design had only the device say whether a key was an admin's. An existing test failed: a promotion that is cut off may be known to the sponsor alone. The fact now ends in a byte of hers.
- "The old key" of a request is not the one before the newest. That one has often come to nothing. It is the last that the sponsor knows as enrolled, and a newcomer who scanned the wrong invitation has none.
- A backup can bring an older secret back, and the device then goes on from that. Its two later keys are on no common trail. So `later_keys` starts from the earlier keys too.
- To be rid of `Settings::earlier_keys`, we first had a converted store doubt whatever chain it begins with. Every test passed, and [bug 551](../bugs/bug-551-a-wiped-store-whose-earlier-key-is-gone.md) with them. But [much the same had been tried](../bugs/bug-284-confirmed-by-its-thief-before-the-upgrade.md#what-is-still-open), and had stopped an honest fleet that was provisioned. So the folder still names its old keys, in one call, `name_keys_before_upgrade`.

## What it costs

- **`join` cannot be taken back.** In the model, whose devices ask far more often than real ones, 54,156 lives ended with an open request and no secret of the last granted key, against 3,949. Such a device needs a sponsor before it can do anything. So `--yes` alone gives up no admin's key, no forgotten one, and no trusted one for an unknown sponsor.
- **A sponsor who is not above the old key can no longer end it.** It stays trusted until an admin above it looks at `status`. Its secret is erased, so that matters only with a backup or a copy.
- **Without `dropped-keys`, a key that a compaction has dropped can pass for new.** It is refused if a roster in force lists it, or if its request was made with `--keep-key`. Otherwise its thief gets no more than a fresh key would, except where the key is someone's guardian. The check reads every team's roster.
- A request carries at most four subkeys' revocations, where the model carried all. If `join` is killed and run again, it carries none of those that the first run signed. They all travel in meetings.
- `status` on an admin's device reads the admins' facts about moves. It does not find a subkey that has moved between two other devices, though `revoke` does.
- Through release 0.1.0 as a sponsor, only the last step of a trail is passed on. A request of that release passes only its key in use to the next trail. `status` lists the other secrets that are left.
- [Enough decoys](../bugs/bug-292-a-decoy-hides-the-earlier-key.md) can still hide an earlier key, but the thief no longer holds its secret.

## The stories

`stories.py` now also fails if a folder has two secrets, if a key is revoked that nobody agreed to, if a trusted earlier key is not shown, or if a confirmed edit is undone with no flag.
We ran 371 fresh stories, of the 500 that we wanted. None broke a rule about keys. The last 287 judged edits too, and four found [bug 890](../bugs/bug-890-roots-share-one-via.md). After its fix, 35 more found nothing.
They judge only edits whose signer is live on every chain, so not those that a handover has copied.

On `33baff92`, ten runs of 15 minutes (first seeds 9101000 to 9110000, in steps of 1,000) made 418 more stories. None allowed a revoked key. Four failed, each by a fault of the product, and the judge was not changed.
Keys are random, so a seed cannot be replayed: each cause was read from the story's log, and then staged in a test that fails on that commit.

| seed | the judge said | cause |
| --- | --- | --- |
| 9110018 | a trusted earlier key is not shown | [bug 1018](../bugs/bug-1018-a-second-sponsor-hides-an-earlier-key.md), fixed but for apps |
| 9110004 | a key never follows a handover | [bug 1019](../bugs/bug-1019-a-handover-in-another-scope.md), fixed |
| 9103025, 9106005 | a confirmed addition is undone with no flag | [bug 1020](../bugs/bug-1020-a-repeated-add-falls-with-the-first.md), fixed |

With those fixes (`d87e65ba`), 64 fresh stories found nothing (first seeds 9201000 to 9204000). At one failure in a hundred, that is too few to show that no more are left.

On a store of 3 million facts with no moves, in a test build on a busy machine, `replaced-keys` took 0.37 s and the review of a request 0.16 s.

On `d3e71cbf`, twelve runs of 14 minutes (first seeds 9201000 to 9212000) made 674 more. None hid an earlier key or an undone edit, and no device allowed a key whose revocation it held. **Three failed, and were not staged again:**

- 9203017: all trust a subkey that its sponsor had revoked. The sponsor met nobody afterwards, asked for a rescue, and was refused. So by the log the revocation never left it, which would be limit A.
  That was later staged on real daemons. A device with a new key and no enrollment is refused, and its revocation of a subkey does not cross, whichever side calls. It crosses in the first meeting after the enrollment.
  It stays: promise 9 is about trusted devices, and a refused carrier is told nothing (limit G). The request carries only the revocations that the move itself makes, and a refused request stores none.
- 9205010 and 9209049: a key never follows a handover. Both were later traced to [bug 1100](../bugs/bug-1100-one-chain-speaks-for-another.md).

## Tests that were restated

The old outcome of each was one that this change removes: a secret put aside, a key that revokes itself, a sealed revocation, or a file that is gone. The faults and sizes are the same unless a row says otherwise.
Many other tests only gained `--give-up-key` where they move an admin or ask an unknown sponsor, two gained `--even-if-known` for a `--keep-key` request, and `test_roster_edits.py` answers no to the new question of `enroll`.

| where | old name | new name, and what differs |
| --- | --- | --- |
| `library/device/retiring.rs`, now `earlier_keys.rs` | `a_devices_old_key_revokes_itself_with_a_notice…` | `an_old_key_is_revoked_once_with_a_notice…`: the sponsor revokes it |
| | `a_store_that_may_be_an_old_copy…`, `one_peer_that_is_no_root…` | `no_meeting_or_restart_revokes_it…` |
| | `an_app_whose_wiped_store…` | the same, through `name_keys_before_upgrade` |
| | `nothing_ends_until_the_new_key_is_enrolled`, `nor_if_that_is_only_revoked…` | `nothing_is_shown_until_the_new_key_is_enrolled…`, and `FallenNewKey` below |
| | `the_old_key_ends_although_the_new_one_has_fallen` | `the_old_key_can_be_ended_although…` |
| | `a_key_that_is_or_may_have_been_an_admins_is_only_erased`, `a_roots_secret_is_kept…` | `a_key_that_is_or_may_have_been_an_admins_or_a_roots_is_only_named`. `join` still refuses on a root |
| | `a_key_above_the_new_one_is_not_revoked` | the same, through `revoke_earlier_keys` |
| `ticket/succession.rs` | `only_a_revocation_that_no_store_refuses_counts_as_entrusted` | removed, since nothing is entrusted. `a_bystander_cannot_add_a_key…` is new |
| `cli/fresh_keys.rs` | `a_sponsor_who_is_not_above_the_old_key_ends_it_too…` | `…names_it_and_one_who_is_ends_it…` |
| | `only_a_trusted_admin_is_entrusted…` | `yes_gives_up_a_trusted_key_only_for_a_trusted_admin` |
| | `revoking_it_elsewhere_than_at_its_sponsor…` | `revoking_it_through_the_api_leaves_the_old_key_in_the_status…` |
| | `what_one_request_entrusts…` | `what_one_request_says…` |
| | `a_request_cannot_have_its_sponsor_sign…`, `nor_be_too_long_to_read_again` | the same names: the made-up keys are on a trail, and the padding follows the request |
| `cli/keys_at_rest.rs` | `an_old_hex_key_is_read…` | the same: one encrypted file, where there were three |
| `test_earlier_keys.py` | all in which the sponsor ended a key that she is not above, or did so unasked | the same names: she names it, and the root's `status` shows it and its `revoke` ends it. Two bundles are made by the root. The longest trail has 8 keys, not 5 |
| | `…hears_by_a_bundle_ends_it_only_after_a_meeting`, `…cannot_read_the_request_ends_the_earlier_key`, `…revocation_outlasts_a_provision` | `…is_told_of_it_and_ends_nothing`, `…has_passed_the_earlier_key_on`, `…is_still_shown_after_a_provision` |
| `test_agent_sponsor.py` | `test_it_ends_the_earlier_key_by_itself` | `test_it_passes_the_earlier_key_on`. In all three the old sponsor revokes it |
| `test_restoring.py`, `test_restored_keys.py`, `test_erased_and_copied.py`, `test_key_order_limits.py`, `test_lost_key_files.py` | all that asserted that the secret in use was kept after a request | `join` erases it. They assert that the key is not revoked, that the folder has one secret, that the device can be enrolled again, and that `revoke` then names the key. Where an earlier release put it aside, it must still be kept, and be listed. Files that no longer exist cannot be lost |
| | `…has_no_room_to_name_is_erased`, `…key_in_use_is_kept`, `…that_has_come_back_is_erased` | `…before_five_void_requests_is_erased_and_named`, `…is_named`, `…does_not_come_back` |
| `test_moving.py` | `test_while_it_ends_its_old_key`, `…revocation_takes_effect`, `…is_revoked_as_the_question_said` | `…takes_its_welcome`, `…first_meets`, `…is_erased_as…`: the root is shown the old key |
| | `MovedUnderAnEarlierRelease`, `FallenNewKey` | the same names: an old secret is listed, and erased only when asked. A revoked key on the trail needs `--even-if-revoked` |
| `test_two_faults.py` | four tests of an unreadable or damaged `dropped-keys` | `test_nor_does_an_unreadable_note`, `test_nor_a_damaged_note` and `test_a_key_dropped_while…`: the key is refused all the same, and nothing else fails |
| `test_rescued_twice.py` | `…whose_new_chain_fell_before_it_heard` | the same: it does not learn that it is cut off, but `status` names the cure, and that works |
| `test_enrolling.py` | `…once_the_old_key_has_revoked_itself` | `…once_the_old_key_is_revoked` |
| `test_hurried_use.py`, `test_folders.py`, `test_upgrading.py` | one each | the same names: the warning is in the result, no retired file may hold a printed key, and the request is written by the test |
| the bindings | `test_an_app_that_moves_ends_its_old_key` | `…has_its_old_key_ended` |
| | `…needs_a_persons_word_also_after_a_compaction` | the same, but **a roster now lists the key**. Unlisted, it would pass for new: see the costs |
| `showing.test.js` | the two in which a sponsor ended a key that she is not above | the same names: the root's page does it |
| | `a rescue puts no member back unseen…` | the same: the admin must also choose the roster |

## What the commands do with earlier keys

A root that is not revoked is never replaced. In these cases `--yes` is not enough, and a script needs `--give-up-key` too:

- The key is a trusted admin's, or may be by a handover that the device has yet to hear of, or the device has lost its past and cannot tell.
- The key is trusted, and the device does not know the sponsor as a trusted admin.
- Eight requests in a row have come to nothing, so that the next cannot name the key before them.

The request carries the device's **trail**: the proof that it had its last eight keys. It also has up to four of the subkeys' revocations, and the rest travel in meetings. It has no revocation of the old key, so a photograph of it can end nothing.
**The old key stays trusted until a person revokes it**, and a backup may hold its secret. The sponsor passes the trail on to every device, so that these can show it:

| where | what it does with earlier keys |
| --- | --- |
| `enroll` | names them, and offers to revoke those that it can. With `--yes` it does so only if given `--revoke-earlier` |
| `revoke`, also `--for-later` | names them (`earlier_keys`), and revokes those that it can with the present key. The others are in `not_revoked`. It warns if there was too much to read |
| `status`, and the console's first page | list the replaced keys below this device that are still trusted (`replaced_keys`). `status` also names the device's own (`earlier_keys`), even if its sponsor has not passed them on. To mend that, give `enroll` the whole request again |
| `import`, `datagram` | name those of the keys that they revoke |

A device can revoke an earlier key with the present one if it is above that key, and neither it nor the moved device knows it as an admin's. A team hangs from an admin's old key: [hand that over](../../docs/keys.md#handover), and then revoke the key by name.
A device that has just moved is still known by its old key. So `revoke`, `import`, `datagram` and the console also name the keys that it has taken since ([`later_keys`](../../docs/api.md#get-v1later-keyskey)), once the new sponsor's facts have come. They revoke none of those: ask that sponsor, and have it revoked.

`join --keep-key` is the one exception. It gives a trusted key a second sponsor, so that it stays trusted if the first is revoked. It asks, and refuses an invitation unless that is signed by an admin whom the device trusts and who is not below it.
On the other side, `enroll` refuses such a request, a key that it has seen enrolled before, and one that a roster in force lists already (but for that of `--team`), unless given `--even-if-known`: the key may have been stolen and revoked where this device has not heard of it.

`POST /v1/request-reviews` gives `{reviews: [{standing, keeps_key, listed_in, old?, inherits, revoked?, earlier}]}`: what `enroll` [checks](../../docs/keys.md#rescue) before it signs. It reads every team's roster, so send many at once.
Given a `request`, `POST /v1/enrollments` and its batches make the same review, and refuse with `bad_request`: a key that is not new, unless `even_if_known`, and a device whose earlier key is revoked, unless `even_if_revoked`. `listed_in` names a team whose roster may list a new key already. A rescued admin needs a `scope`, unless this device's is known to be no wider than her old key's.

`GET /v1/later-keys` gives the keys that the device with `key` [has taken since](../../docs/keys.md#fresh-keys), as far as sponsors have said, but for those that are revoked. Show them once `key` is revoked, and revoke none unasked.
It reads up to 131,072 facts, shared down the tree, and checks up to 256 signatures. Beyond that `is_complete` is false.
