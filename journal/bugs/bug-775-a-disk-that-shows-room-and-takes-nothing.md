# Bug 775: a disk that refused writes but showed room went on allowing a removed member

Status: fixed

**Found by:** a tester of the core.

## How it showed
The root removed a member from 100 teams. After six meetings with the root, a tablet over its quota still allowed him in 40. With a failing disk one roster was enough, until the fix of [bug 770](bug-770-a-failing-disk-ends-every-meeting.md).

## Cause
Only 64 declined facts are awaited, and a peer holds back all but revocations once one is declined. The rule that covers the rest went by the free space alone.

## Fix
The ledger notes when the disk last declined a peer's facts although it showed room. No answer that needs room rests on a meeting that had begun by then (`with_room` in `device/answers.rs`). A restart ends all agreements, so nothing is saved.

Refusing until a write succeeds was rejected. A small write can fit where the rosters do not, and in a quiet network none may ever come.

## Test
`test_refused_writes.py`. The simulator's judge now allows `no_room` for the disk if facts were on offer to a faulty disk since the start.

## What it cost
After one failed write, answers about teams and unknown keys wait for the next meeting.

## What is left
A later meeting with a peer that lacks the removals too lets it answer again, but for the 64 awaited facts. It is then behind like that witness, as after room is made on a full disk.

An independent check found the simulator's `Room` looser than the rule: once facts were offered to a full or faulty disk, it allows `no_room` until the next start, and it never demands that refusal.

The simulator's check is now [as strict as the rule](../decisions/contract-judge.md#the-old-judge-and-the-home).

## On the real program

**Fixed.** A tablet declined removals from 100 teams, was mended, met a witness that lacked them too, and allowed the member again. With ten teams it did not.

Rosters that the disk declines are now [awaited like lost ones](bug-371-an-answer-before-the-remnants.md#a-lost-roster-is-awaited). No thief can cause that, so they have 4,096 places of their own. A signer has two for each team: at first it had any number, and a thief's 150 versions grew the list into the disk's reserve. Beyond those each subtree keeps its fair share. For up to eight such signers, one roster then stands for all their teams.
To keep 64 places and widen to the common subtree was rejected. A backlog has one roster of each of many admins, so it would widen to the root, and a thief could withhold the one that stands for all.

`test_declined_removals.py` is unmarked, and `lost_rosters.rs` has the overflow. A full list takes about 600 KB in each folder. Rosters that a peer never sent remain limit A.
