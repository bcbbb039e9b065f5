# The first fixes after release 0.3.0, counted

This counts the bug files numbered from 11000 to 12106, by their status lines on 2027-01-10.

| | bugs |
| --- | --- |
| Filed | 142 |
| Fixed | 102, and the older bugs 371 and 10001 |
| Open | 39, of which 11 are a wrong yes |
| Under limit A | 1 |

Three independent checks of release 0.3.0 found 15 of them, and three checks of the fixes found 17. Most others come from the issues.

## Bred by these fixes

Thirteen were bred by a fix of this list. Those that were caught before a fix was merged are not counted.

| state | bugs |
| --- | --- |
| Fixed | 11014, 11020, 11025, 12000, 12100, 12103, 12105, and 12102 in part |
| Open | 11015, 11018, 11022, 11024, 12106 |

Bug 11015 is the worst: it turns a refusal of 0.3.0 into a wrong yes. Bugs 11014, 11024, 11025 and 12000 showed only when the whole suite ran on all fixes together. That first happened late, with 20 failures.

## Seen, and not traced

- `handover recover` disputes every member for an admin whose store was only provisioned.
- The program of 0.3.0 cannot read a list with the gap `behind` from a newer daemon.
- `provided_by` seems to be empty after `provision` on a wiped device.

## Not measured

Nothing was timed against 0.3.0, and no fix ran on three million facts. The share of honest answers that the fixes turn into refusals was not measured: each bug's file only names the cases. Many new tests were not seen to fail without their fix, although the scripts that showed those bugs now pass.
