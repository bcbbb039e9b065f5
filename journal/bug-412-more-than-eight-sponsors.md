# Bug 412: nothing is awaited below a ninth sponsor

**Found by:** an independent check of the fixes of bugs 350 to 354.

**Open.** No fix was tried.

## How it showed

On real daemons, and in the library. A team was full on two devices. One held three revoked subkeys of each of twelve tablets, and they met three times. The other then got room, and met devices that had not heard. It said no for 8 keys, refused for 16, and said yes for 12. With eight tablets it said yes for none.

## Cause

Two full devices swap eight revoked keys, and further meetings brought no others. The receiver awaits more only below the sponsors of those eight, and the other four tablets were not among them. Little else differed in the team, so this is wider than what the README says of bug 3.
A wait below the whole full subtree would end the yes, but would make [bug 355](bug-355-a-deputy-makes-its-admins-keys-wait.md) worse. The change to the wire that is sketched there could mend both.

## Test

`the_rest_are_awaited_below_more_than_eight_sponsors` in `meetings/no_room/unnamed.rs` is expected to fail.
