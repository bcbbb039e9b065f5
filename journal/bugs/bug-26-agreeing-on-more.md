# Bug 26: agreeing on more made a device refuse

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
In seed 61010636 a device refused a question about a team that it had just answered, although it had only agreed on more.

## Cause
For a team with very many admins, an answer rests on everything but the open subtrees that cannot sign for it. The search for open subtrees took each span alone.
But an enrollment counts as agreed only together with the place of its mark, in one meeting. So once its last gap was closed, a subtree whose marks and enrollments had been agreed in different meetings was no longer left out, and yet was not agreed.

## Fix
The search uses the same rule as the answer, `Agreement::leaves_open`. A subtree is still left out only if it cannot sign for the team.

## Test
`sim/open_seeds.rs`: `agreeing_on_more_does_not_end_an_answer`, which runs that seed.

## What it cost
Nothing.

## The independent check
The change was read, and its test was run again. Nothing broke.
