# Bug 20: a cut-off carrier handed over only some of its revocations

Status: limit G. **A device that is itself cut off can name at most 8,192 revoked keys in one call.** A further revocation needs another call, or another carrier. A caller that is refused sends the same bytes whether it is an honest carrier or the thief. If a device stopped answering because such a caller claimed to have more revocations, any revoked thief could stop its answers. Some bound is unavoidable, though this figure is a choice.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
An honest tablet whose admin was revoked was the only carrier of other revocations. Its peer refused it, and got about half of 60. After the stolen admin had revoked 40 puppets, it got 3 of 8.

## Cause
A refused peer could hand over 32 revocations, and chose the latest.

## Fix
It hands over up to 224, within 128 KiB. The latest take turns with the recent ones of each subtree, so junk takes at most half of the places from other subtrees.
The limit of 32 was there to bound the signatures that a thief can have checked. That stays: a revocation that is verified in vain counts as seven.
An earlier release reads the first 32 and skips the rest. 224 stays below the 256 messages that it lets wait.

It then names other revoked keys, subkeys too, and the refuser asks for those that it trusts (`meeting/last_words.rs`). It uses the feature bit of bug 13. The first message with a forged one ends it.

At first there was one request, for 400 out of 2,048 names, and the carrier hung up as soon as it had sent them. So 700 did not cross in one call. And the call could return before a busy peer had stored them: `cut-off-carrier` asked 0.7 s too early, and got 13 yeses.
Now the two take turns until nothing is left. The refuser asks only once all that came before is stored, so its last request tells the carrier that. A call that ends sooner says so in its report.
A new revocation of a trusted key no longer counts against the 256 KiB that a stranger may send: each key can be revoked only once. [Bug 147](bug-147-last-words-behind-a-flood.md) has which keys are named.

## Test
`thieves/revocations_cross/cut_off.rs`, `thieves/bounded_floods/limits.rs`, and the scene `cut-off-carrier`. The tests of 300 revocations and of another's subkey were expected failures before the names, and that of 700 before the turns.
`a_carriers_call_is_not_over_before_…` shows the race without a clock: the peer reads nothing until the carrier is silent.
On real daemons whose every `fsync` was held for 25 ms, `cut-off-carrier` gave 43 yeses before, and none in three runs after. The call then takes 10 s, since each final revocation is a commit.

### Tests that were replaced
`limits::final_revocations` demanded that the 33rd valid revocation be dropped. It now demands that of the 225th, and `forged_final_revocations` that nothing is read after 32 forged ones.

## What it cost
A refused device sends up to 224 revocations at each call where it sent 32. A call by a carrier of 230 sent 55 KB, since it cannot tell which the peer has.
The program of `d65c0dc` took 31 of those from it, and ended the meeting as refused, with no fault.

The names add up to 64 KB to a refused call, and a round trip for each 2,048 names or about 230 revocations, and at least one. A refused peer learns which of the keys that it names are trusted, and can have 8,192 looked up and 16 more signatures checked in vain.

## What is left
One call names 8,192 keys. A carrier that knows more may leave out a key of a sponsor that has more than its share, until a further call draws it. `one_call_names_every_key_of_one_sponsor` is expected to fail.

**Some bound is forced**, though not this figure. A refused peer may be the thief, so it may send only B bits in vain, and is told nothing of which keys are trusted unless it names them (D13). Let it hold many more than B revocations that the refuser has no use for, and one that it lacks.
It cannot tell which one that is, so for some choice it has said nothing of it when the bits are used up. Nor can the refuser stop answering because a peer says that it had more: every revoked thief could say so.

A call that is cut or times out may still end before the peer has stored them, as in [bug 78](bug-78-a-cut-meeting.md). A refuser of an earlier release never says that it has stored them. The daemon waits up to 2 s for that one to hang up, as before.

## The independent check
This was of the first 224, before the names were added.
A carrier of 224 was compared with one of 32, at four speeds and with early cuts. Revocations are taken as they arrive, so a short call is nearly as good as before: 20 against 28 after 0.6 s, and 5 against 13 after 20 s at 500 bytes a second.
A whole refused call takes 2.4 s of the standard radio where it took 0.6 s. At 125 bytes a second the hearer gives up after 30 of them. The replaced test is as strict, with its new companion.

A second check was of the names. It found bug 147, on real daemons. By reading, a refused peer can have no more verified than is said above. The argument forces a bound on one call, but not that further calls name the same keys. They no longer do.

A third check was of the turns, on real daemons. It found that a slow disk ([bug 310](bug-310-a-slow-disk-ends-a-carriers-call.md)) or a thief's revocations ([bug 311](bug-311-overtaken-revocations-end-a-carriers-call.md)) ended the call early, each time with a report that said so. It also found the older [bug 314](bug-314-a-cut-off-carriers-teammate.md).
With `d65c0dc` on either side, 31 of 300 crossed in a call, with no fault. A second call brought no more, and the report does not say that any are left.

## More names in a call

**Tried, and not kept** ([patch](bug-20-a-million-names.patch)). With 2^20 names in a call the marked test passes, and so do 47 tests of refused peers. But each call of a revoked thief could then take 8 MB and a million lookups, and a carrier of more would still guess.
Not counting names that the refuser holds as revoked is no better, since a thief chooses their number before its fall. That was not built.
