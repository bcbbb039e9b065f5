# Bug 275: the bindings' `finish` dropped revocations that had arrived

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

An app ran the documented loop over a slow radio, whose send failed. 13 revocations had been given to `receive`. After `finish` the app held 5, and said yes for the other 8. The report could also blame the honest peer, and a link that went gave no fault at all.

## Cause

The driver keeps the start of a frame until the rest comes. `finish` threw that away with the driver, and then gave the session the bytes that followed, which began in the middle of a frame.

## Fix

`Driver::into_session` hands the session what it has read. A cut meeting with no fault of its own has the link's, as in the daemon.

## Test

`finishing_in_the_middle_of_a_frame_…` and `a_link_that_goes_…` in the bindings' `meeting/tests.rs`. Both fail without the fix.

## What it cost

Nothing.

## The independent check

The tester's app was run again on the Python bindings, against a real daemon. It took every byte that had arrived, and reported the link's fault. The build before the fix failed. The change was read.
