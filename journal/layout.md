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
- **One suite of tests.** Three build and run side by side, and `library` and `cli` test a module or a command rather than a promise. Files kept their names, so that the journal's references still hold, and a file that guards several promises lies under its main one.
