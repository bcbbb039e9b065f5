# The library's layout

## The problem

A review counted 38 parts in `meeting/` and 54 in `store/`, each side by side in one folder. What keeps a revocation lay half in `store` and half in `ingest`. The code that says yes shared `device/` with an admin's workflows, and could reach all of the device. Tests were named after the incident that bred them.

## What was chosen

| | why |
| --- | --- |
| `revocations`: the home, the second copy and the seals, each with its file | They answer one question, and the store needs none of them |
| `freshness`, below `device` | It cannot name `Device`, so it cannot sign or read a clock. It has an error of its own with two cases, where it had used the device's |
| folders in `store`, `meeting` and `device` | `Posting` moved from the index to the sums, which ended the one circle between the store's five main folders |
| one folder of tests for each promise | In `meetings`, `thieves` and `processes`. The lists of names were equal before and after: 269, 766 and 721 |

The moves were made by a script that rewrote paths, and widened a name's visibility only where a user had ended up outside it. The simulator's fingerprint over 100 seeds was the same before and after.
Looking for every yes found one that bypassed the function: `explain` worked out "allowed" by itself, and took only the refusal from the verdict. It now shows the verdict's value.

## What was not

- **`revocations` below `ingest`.** A commit writes the home, and a start commits what the home holds. A trait would hide that circle and not end it, so the two stay halves of one type.
- **The workflows in `meetsync-admin`.** They are documented methods of `Device`, and would become a trait that every app must import. They have a folder instead.
- **`ingest` with no file.** The list of awaited facts is written by a delivery and read by `freshness`, so it stays with its writer, as does the note on released facts.
- **One suite of tests.** Three build and run side by side, and `library` and `cli` were thought to test a module or a command rather than a promise. [A sample](#do-library-and-cli-guard-promises) says otherwise. Files kept their names, so that the journal's references still hold, and a file that guards several promises lies under its main one.

## Do `library` and `cli` guard promises?

That they test a module rather than a promise was only argued. So 60 of their 803 tests were drawn at random, at `ded895fe`. The counts are model-labelled, in one pass, from each test's name and up to 750 characters of its body. A test guards a promise if it asserts a case of it.

| suite | drawn | exactly one promise | several | none |
| --- | --- | --- | --- | --- |
| `cli` | 13 | 6 | 3 | 4 |
| `library` | 47 | 29 | 2 | 16 |
| both | 60 | 35 | 5 | 20 |

**The argument holds for less than half.** 35 of 60 could be filed by promise as they are: 58%, give or take 13 points from sampling alone. 11 of those guard promise 1. They were not moved.
Those with none guard such things as frozen formats, the API's arguments, admins' tools and costs. Two of them only write fixtures. The labels are generous at the edge: signature vectors count for promise 1, and flags on undone removals for promise 5.

Of the 131 files that have tests, none is named for a bug's number, a date or a review. **18 are named for an incident,** meaning one particular failure or attack, and not a part, a command or a kind of fault. That is model-labelled too, from names and first lines:

- `cli/`: `crowding`, `no_room`, `strays`
- `library/`: `answers/crowded`, `answers/late_enrollments`, `frozen/planned_flip`
- `library/store/faults/`: `collateral`, `failed_snapshots`, `last_positions`, `left_remnants`, `lost_sponsors`, `old_head`, `only_copies`, `overdue`, `pending_notices`, `planted_records`, `short_runs`, `unread`

To draw the same tests, sort all by path and name, and take Python's `sorted(random.Random(1).sample(tests, 60))`. Their promises, in that order, with `-` for none:

```text
3,6 - 12 - 1,12 1,12 - - 8 8 10 3 3 - - 2 7 - - 8 6 10 - 5 - - 1 1 1 3
- 1 - - - - 1 6 7 3,10 1 1 - 1,6 1 10 1 3 - - 1 - 3 1 6 2 5 5 5 5
```
