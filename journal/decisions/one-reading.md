# The store and what it lacks are read as one value

## The problem

A view of the store never changes. What it lacks was kept in five live places: the revocations that are ahead of their commit, the unstored ones, the alarm, the awaited list and the gap. An entry leaves once a later view has its fact. So each caller had to read every list, and to do so before it took the view. Only comments said that.

Independent checks found five bugs of this kind on real daemons ([11000](../bugs/bug-11000-a-question-overlaps-a-removal.md) to [11004](../bugs/bug-11004-no-event-for-a-declined-revocation.md)). A reading of the code found a dozen more places with the same shape, among them the guard of the members' secret and the admission of a peer. The simulator has one thread, so 50,000 seeds had seen none of them.

## The options

| option | verdict |
| --- | --- |
| Mend each caller | It had been done before, and 18 of 20 callers still left a list out. |
| Let `Trust::is_revoked` know the keys that are ahead | The index decides which enrollments are live, and the shared memos assume the log. Each would have needed its own exception. |
| Delete the revocations that are ahead | It ends two of the five bugs. During an import, the slowest revocations would again take 4 to 6 round trips in place of 2 to 3. |
| **One value, `LedgerView`, that copies the lists and then takes the view** | Chosen. The lists were behind `Arc` already, nothing durable changes, and the old getters are private. |

## What building it showed

- **The lists have an order too.** An entry moves from ahead to unstored to the alarm, and from the awaited list to the gap. They are copied in that order.
- **Between two lists, a revocation is in neither.** If the commit of one that is ahead fails, the device is not well until it has called that revocation unstored. Questions had checked that with a second view, and failed in the race. `Device::read_with` now counts how often the device has got well, and reads again if that happened meanwhile.
- **A cache had the same race.** The subtrees of the unstored revocations were cached from whichever view came last. A later view has no place for a key whose revocation it holds, so an earlier reading could have got an empty list. The cache now serves only views that are at least as late. This was found by reading, and has no test of its own.
- **Revocations that are ahead stay out of `unvouched_subtrees`.** A meeting settles them before it handles a message, so any that it sees came during the meeting. Counting them would have made meetings during an import incomplete.
- **`has_unstored` stays outside,** since it may write. The two callers that asked it only after their sums now ask before too.

Left as it was: a meeting can send an enrollment in the moment in which its revocation is ahead, except in a stream. The revocation follows in the same meeting, as any that arrives meanwhile does.
