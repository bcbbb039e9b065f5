# Bug 4254: `allowance raise` did not say that a standing deputy must raise too

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A sponsor raised a team's allowance in time, and the team still refused at the default. An allowance holds for one chain, and what a team signs stands under its deputy's too.

The command now names each other sponsor who must raise it, `status` calls the coordinator ahead of her deputy until he has, and the guide has the deputy repeat his steps. Test: `test_a_raise_names_the_deputy_who_must_raise_too`.

Both must still act. Letting her raise count under his chain would let her thief fill his subtree, against promise 11.
