# The layout, tried as a newcomer would

Someone who had not seen the code followed a revocation from `revoke` to a peer's refusal, with [the architecture page](../../docs/architecture.md) and the files that it names.
Every named file was there, and the function that says yes was found at once.

| step | what went wrong | now |
| --- | --- | --- |
| all | The page says where its paths begin only three sections later | it says so first |
| 2 | Stranded. `commit_builder.rs` does not call the home to store a revocation. The link is `revocations/committing.rs`, which took a search | named |
| 4 | Wrong. It said "as in step 2", but a peer's revocation does not pass `ingest/adding.rs`. And `early.rs` only reads it. The trail ended at `host.deliver` | names the pipeline, `take_revocations` and `ingest/delivery.rs` |
| 5 | It named no file | names two |
| 6 | It did not say where an app's question enters | `device/ask/` |

## Does a yes bypass `answer`?

A search of all crates for `Answer {` found one other place in the library that makes a verdict, and that is a no. `check_access`, the bindings and the API only repack what `answer` gave.
The callers in sshd and TLS were not followed. Two things look like a yes and do not pass it, and the page now names both:

- `require`, beside it, decides whether the device may itself sign. It asks the same agreements, but not through `answer`.
- `Trust::looks_trusted` and `looks_allowed` are public, and say what the facts show, however stale. Admission to a meeting uses the facts alone too, or a stale device could never catch up.

## A second trial, of the shortened page

A model that had seen neither the code nor another document tried again at `ded895fe`. It could list folders and open files, but not search.
All five named files were there, and `answer` was in the first that it opened. The middle of the path was easy, but both ends had to be guessed from the names of files. Shortening the page had taken out part of what the first trial added to steps 4 and 6.

| step | what went wrong | now |
| --- | --- | --- |
| the command | The page named no file of the program. A first guess, `api/signing.rs`, has only types | names the command's file and the route's |
| 1 | `Device::revoke` had no file, and `device/` has five folders | named |
| 2 | Misleading. It said that the log follows the home, but both are synced in the first round. Nor did it lead from `ledger.add_own` to `committing.rs` | corrected, and names `ingest/adding.rs` |
| 4 | It did not say that the receiver starts in step 3's file | names `take_revocations` |
| 6 | It named no file, and did not say that there are two refusals: of a meeting, and of a question | names both |
| the yes | `answer` only checks the agreement. Its caller has chosen between yes and no | names `verdict` too |

The trial did not open the code between `add_own` and `committing.rs`, or between `host.deliver` and `delivery.rs`, and read only the head of step 5's file. Nobody has tried the mended page.
