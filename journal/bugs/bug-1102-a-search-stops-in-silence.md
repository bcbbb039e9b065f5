# Bug 1102: the search for earlier keys stops in silence

Status: fixed

**Found by:** reading the caps.

## How it showed
The search asks four sponsors each of nine keys, and reads 16,384 words of each. A key with five sponsors, or a device that had moved ten times, could have an earlier key that `revoke` did not name, and nothing said so.

## Fix
`EarlierKeys` has `is_complete`, as `LaterKeys` does, and the latter now depends on it. `revoke`, `import` and the console warn. The caps stay, since a thief can make any number of each, and `revoke` must not wait.
The cap of five steps in a word of release 0.1.0 needs no warning: no honest sponsor signs more, and a thief can leave a step out anyway.

## Tests
`a_search_that_passes_over_a_sponsor_says_so` and `so_does_one_that_stops_in_a_long_row_of_keys`.
Two tests compare the whole record, and now expect `is_complete` too: `an_old_key_is_revoked_once_with_a_notice_and_only_if_it_was_shown`, and `test_a_request_that_came_to_nothing_passes_the_trail_on_and_the_subkeys_have_ended` of the bindings.
