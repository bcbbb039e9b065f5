# A fifth reading of changed tests and judges

Each change was read by someone who did not write it. Nothing was run for this unless it says so.

| change | verdict |
| --- | --- |
| The lab allows a partial giver 2,048 further orphans | Accepted. Release 0.2.0 documents that bound, and a test has both sides of it |
| The lab, the simulator, and the library's, process and browser tests let a partial device hold heads and answer for other teams | Accepted. The tests pinned the refusals that [lean devices](../decisions/lean-devices.md) end. Each now checks the answer, or that nothing but heads came |
| An idle meeting with a partial device may take 56 bytes more than one between whole devices, where it was 32 | **Looser,** and accepted. Comparing heads needs a fingerprint. Folding it into the existing summary was not tried |
| The checker lets `compact` drop a replaced roster of a scope that is not kept | Accepted. It needs a higher version by the same chain on that device |
| The tests with release 0.1.0 expect only revocations, and one takes 60 meetings | Accepted. Full meetings with it have ended, and the recorded ones are now those of 0.2.0 |
| [Bug 9601's three corrections](../bugs/bug-9601-three-seeds-that-the-judges-misread.md) | Accepted |
| The simulator excuses a gap after the names of rosters are harmed | It was wider than the rule, and was narrowed to a store that is not confirmed |
| A climb of the flood search is judged by what the climber maximises | Accepted. It tests the search, and not the product |
| The stream's flood test leaves the thief's own everyday facts out of the honest ones | Accepted |
| The fair queue's test has the new size of a node | Accepted. It is still exact |
| The benchmark's `busy` row times the first answer of no | Accepted, with the earlier figure printed beside it |

## What the full suite found

- **A meeting reported no new fact for a revocation that another call had committed** while it was [ahead of its commit](../decisions/ahead-of-a-commit.md). A benchmark's test failed by that in four of six runs. The delivery now counts it, and a new test fails without that.
- **`test_provision_keeps_a_store_whose_sector_is_set_aside` failed in about one run in eight,** and before this work too. Its stand-in for the disk failed the same offset in the file that the repair had just written. Now only the first file has the bad sector, and 52 of 52 runs pass, low sectors included.

An independent reading accepted both. Two peers that bring the same revocation at once can now both count it.
That reading also found that a whole batch could go ahead of its commit, which is now bounded and tested, and that the settling of such revocations trusted a commit to have stored them. It now looks, and no test reaches that case.
