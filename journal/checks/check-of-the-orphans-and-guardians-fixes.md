# An independent check of the fixes of bugs 763 and 4250 to 4269

## The first scripts, run again

Those of 4251, 4252, 4255 to 4262, 4265, 4266 and 4269 pass unchanged, but 4256's only by radio: with single datagrams it still fails. Those of 4253, 4254, 4263 and 4264 still fail, since each fix asks the user for another step. With that step they pass. Of bug 763 only its test was run, and 4250, 4267 and 4268 were not run.

It found bug 4305, two more cases of 4256, and a higher cost of 4261 than its file gave.

## Tests and judges that were changed

| file | verdict |
| --- | --- |
| `judge/datagrams.py` | The old rule forbade the right behaviour. The new one allows it only with a signer that is not finished, and is otherwise as strict. It still excuses `unknown_key` for a cut-off key, so it would not see bug 4256 come back |
| `record/daemon.py` | The old one was wrong. 0.1.0 is judged as before, and 0.2.0 loses two excuses |
| `cli/console.rs` | Still an exact list. The added route signs nothing, and gives only revocations |

## The bounds

- **256 in bug 763.** Keep it. A date in memory would miss commands that run with no daemon, and one on disk is more state.
- **256 in bug 4260.** Keep it. By reading, a thief's orphans can cut the room for marks from 4,096 to 3,840, so whole subtrees are listed that much sooner. Giving marks the room first would trade that refusal for a wrong yes.
- **16 and the quotas in bug 4261.** Keep them. The flat quota of unplaced revocations is simpler, but one thief would use it up for all. The storm dies down as the pauses double. By reading, all signers that a device does not know share one quota, so a thief can delay their rounds.
