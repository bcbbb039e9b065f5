# What an app can reach

**Decision.** The library's inner modules are private, and one cargo feature opens them to our own crates. What only an administrator needs is the crate `meetsync-admin`.

## The problem

At `7e9863d` the library exported 151 items, the storage engine among them. 482 items, fields and methods had no documentation, and nothing was `#[non_exhaustive]`.
By `a33b370` it exported 166 without counting the store, and the program itself read the store's index in four files. So every change to the store was a breaking change, and nobody could tell from the documentation which part was meant for an app.

One flat enum served every call, and a cut meeting gave only a sentence. An app could not tell its own mistake from a failing disk or a hostile peer without matching on text.

## Who may see the inside

The audit, the simulator and the tests that play a thief all need the store or the wire's messages. The program and the bindings must not.

| option | why not |
| --- | --- |
| Mark the inner modules `#[doc(hidden)]` | They stay reachable. That is how the program came to read the index |
| A core crate with everything public, and a thin crate in front of it | `Device` would have to be wrapped, or its inner methods would come along. A wrapper repeats some fifty methods, with their documentation |
| A public, read-only view of the store, for the audit to use | The audit compares the sums and the index themselves, so that view would be the store under another name |
| **Private modules, which the feature `internals` opens** | Chosen. An app gets a compile error, and our tests kept their paths |

Its weakness is that cargo merges features: whoever links `meetsync-admin` can name the inner modules too, although no documentation shows them. So the compiler cannot keep the program and the bindings out, and `scripts/check-public-api` searches their source instead.
What they had taken from the store became `meetsync_admin::Inspector`.

`#[non_exhaustive]` has a cost for us: the bindings copy every enum, and a catch-all arm would hide a variant that we forgot. So our own crates turn it off, with the feature `exhaustive`.

## Errors

`Error` is `Stale`, `Caller(..)`, `Disk(..)`, or a failure of the app's own signer or randomness. A peer cannot make a call fail, so its faults are in the meeting's report, as `fault`: `Peer`, `Link`, `Disk` or `Limit`.
We first meant to add only a method that classifies the flat enum, as `io::ErrorKind` does. It would have changed no caller, but a match on "any disk error" would then silently miss each new variant.

The messages are as they were. Only the one about a ticket of the wrong kind had named a command, and the program now adds that itself.

## The result, and a miss

| | before (`a33b370`) | now |
| --- | --- | --- |
| items on the library's list, as `cargo doc` counts them | 166, and the store | 93 |
| public items, fields and methods without documentation | hundreds | none, and a check keeps it so |

**The aim was about 60.** That figure is from before the library had signed requests (5 items), datagrams (2), the schedule and the loop for links (8), labels and handover (3). Typed errors added 3. Without those it has 72, of which 9 are tickets and 9 the disk, clock and randomness that an app can replace.
We found no further item that an app can do without. The count could fall by merging enums that have nothing to do with each other, or by turning typed reasons into text, and both would make the library worse.

## A wrong guess

We expected the lint `unnameable_types` to show only real leaks. It also reported all the wire's messages, because a derived `From<Message> for &str` counts as public. Deriving `AsRef<str>` instead ended that. One exception remains, for the conversion from the store's error.
