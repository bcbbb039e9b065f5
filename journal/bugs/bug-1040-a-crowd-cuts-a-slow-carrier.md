# Bug 1040: a crowd cuts a slow carrier before it is heard

Status: fixed

**Found by:** an independent check of the fix for [bug 932](bug-932-a-crowd-cuts-its-own-carriers.md).

## How it showed

300 callers held a depot's places. A carrier's announcement took 1.5 s, as it does when a packet is lost twice. In three of four orders of arrival the carrier was cut unheard, and the depot went on trusting the key.

## Cause

A place was safe for one second, and then the oldest caller went. The quick ones leave by themselves, so the oldest is the slowest. Addresses do not help: where each has one place, they tie.

## Fix

Half of the places are open to anyone, and nobody is cut from those. The other half go round, as all did, but only among callers whose first words have arrived whole. The lobby peeks at the socket to see that, and the rest wait in the kernel.

| option | verdict |
| --- | --- |
| a longer stay | It moves the cliff, and each second of it delays every call behind idle connections |
| cut only callers that have been heard | 128 connections of one byte each would hold every place for 10 s |
| **also keep unheard callers to half of the places** | Chosen. It replaces the same rule for silent callers, and adds no number |

## What it costs, and what is left

Behind connections that never go on, 64 places a second go round, where 128 did. While all open places are held, an announcement that takes over 10 s is hung up on.
A caller without the members' secret announces nothing until it is answered, so in a crowd it still has only its second.

## Test

`carriers_that_are_still_speaking_while_a_crowd_takes_turns`.
