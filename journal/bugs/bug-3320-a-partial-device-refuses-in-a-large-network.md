# Bug 3320: in a large network, a partial device refuses about a region that has room

Status: open (stop). Once a region's facts exceed about 252 MB, a partial device that keeps that region refuses as `no_room`, although whole devices have room. A root ends that by running `allowance raise` for the region's coordinator.

**Found by** an independent check of the fix of bug 3000, which bred it. **Open.**

## How it showed

Twenty equal regions had each outgrown the floor of their allowance, which was set to 1 MB, and had used about a third of their share. A whole gate said `allowed`. One that kept a region refused as `no_room`, and neither its `status` nor the root's warned of an allowance. Before that fix it answered.

With the default floor it takes a region of about 252 MB. For 1,600 devices at [88 KB a year](../decisions/allowances.md) that is under two years of honest use. A root's `allowance raise` for the coordinator ends it, as the refusal says.

## Cause

A whole device allows a region 256 MB, or 16% of the rest of the store. A partial one cannot see that rest, and `Allowances::lacks_room_at_peers` takes it to be empty.

## A fix that was undone

[The floor refused only where the last whole witness had named the subtree as full](bug-3320-go-by-the-witness.patch). That ended this refusal on real daemons. But an independent check brought [bug 3000](bug-3000-a-partial-device-answers-from-a-full-subtree.md)'s wrong yes back in four ways: by a depot that was behind, by two gates that restarted, by a witness of release 0.2.0, and by a thief with a larger setting. A wrong yes is worse than a refusal with a cure.

| weighed | why not |
| --- | --- |
| Guess the network's size from its devices | A thief raises the guess by enrolling |
| `Omission::Unvouched` | It also stops answers about trust there, and catching up |
| Whole witnesses tell their size, and partial ones save and repeat it ([written, and not run](bug-3320-tell-the-size.patch)) | One thief's figure would spread to every phone, and outlast its revocation. If it is not repeated, a team that meets no whole device refuses |

## Test

`and_so_does_a_partial_one` in `meetings/same_facts/no_room/large_networks.rs` is marked.
