# Bug 3320: in a large network, a partial device refuses about a region that has room

**Found by** an independent check of the fix of bug 3000, which bred it. **Partly fixed.**

## How it showed

Twenty equal regions had each outgrown the floor of their allowance, which was set to 1 MB, and had used about a third of their share. A whole gate said `allowed`. One that kept a region refused as `no_room`, and neither its `status` nor the root's warned of an allowance. Before that fix it answered.

With the default floor it takes a region of about 252 MB. For 1,600 devices at [88 KB a year](../allowances.md) that is under two years of honest use. A root's `allowance raise` for the coordinator ends it, as the refusal says.

## Cause

A whole device allows a region 256 MB, or 16% of the rest of the store. A partial one cannot see that rest, and `Allowances::lacks_room_at_peers` took it to be empty.

## Fix

The guess no longer refuses by itself. Each witness names the subtrees in which it has no room (`NoRoom`). A partial device refuses about one that its last whole witness has named, if its own facts bear that out, and tells its peers. That ends with the next whole witness, a raise, that witness's revocation, or the period.

| weighed | why not |
| --- | --- |
| Guess the network's size from its devices | A thief raises the guess by enrolling |
| `Omission::Unvouched` | It also stops answers about trust there, and catching up |
| Whole witnesses tell their size, and partial ones save and repeat it ([written, and not run](bug-3320-tell-the-size.patch)) | One thief's figure would spread to every phone, and outlast its revocation. If it is not repeated, a team that meets no whole device refuses |

## Tests

`and_so_does_a_partial_one` in `no_room/large_networks.rs`, `it_refuses_beside_other_partial_ones_…` in `no_room/partial.rs`, and `a_false_word_that_there_is_no_room_…`.

The depot of the older tests in `partial.rs` had the default allowances, and so had room: they demanded this bug. It now has the gate's.

## What it cost, and what is left

An optional message, which is sent only where a subtree has no room.

Where a subtree has passed its floor, a thief that poses as a whole witness can bring the refusal back, until one of those four ends it. The phone has then seen the same as in a small network with an honest depot, where its yes would be [bug 3000](bug-3000-a-partial-device-answers-from-a-full-subtree.md). `a_thief_does_not_stop_it` is marked.
