# The layout, tried as a newcomer would

Someone who had not seen the code followed a revocation from `revoke` to a peer's refusal, with [the architecture page](../docs/architecture.md) and the files that it names.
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
