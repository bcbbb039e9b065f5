# Bug 3320: in a large network, a partial device refuses about a region that has room

**Found by** an independent check of the fix of bug 3000, which bred it. **Open.**

## How it showed

Twenty equal regions had each outgrown the floor of their allowance, which was set to 1 MB, and had used about a third of their share. A whole gate said `allowed`. One that kept a region refused as `no_room`, and neither its `status` nor the root's warned of an allowance. Before that fix it answered.

With the default floor it takes a region of about 252 MB. For 1,600 devices at [88 KB a year](../allowances.md) that is under two years of honest use. A root's `allowance raise` for the coordinator ends it, as the refusal says.

## Cause

A whole device allows a region 256 MB, or 16% of the rest of the store. A partial one cannot see that rest, and `Allowances::lacks_room_at_peers` takes it to be empty.

## Why it is open

No fix was built. The same facts on the gate fit a small network, where the region is full and a removal may have been declined, and a large one. So no rule of its own is right in both, and undoing the fix would bring back a wrong yes.

- Guessing the network's size from its devices would let a thief raise the guess by enrolling.
- `Omission::Unvouched` would also stop answers about trust there, and catching up.
- The fix to try: a whole witness names the subtrees in which it has no room, and partial ones repeat that. It needs a new message, and would end the rest of bug 3000 too.

## Test

`and_so_does_a_partial_one` in `meetings/same_facts/no_room/large_networks.rs` is marked.
