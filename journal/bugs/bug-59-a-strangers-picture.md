# Bug 59: a stranger's small picture crashed a command, or held it

Status: open (stop). A picture that is crafted to confuse the reader of QR codes can hold a command up for 20 s, before it is rejected.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A PNG of 225 corner marks made `enroll-all` panic. One of 3,600 held `verify` for minutes.

## Cause
The decoder of QR codes tries every three marks, and asserts things that a picture decides.

## Fix
A picture is decoded in a process of its own (`picture.rs`), with 20 s and 1 GiB. If that gives no answer, the picture is unreadable like any other. A thread would not do: in the daemon, which reads the console's pictures, it would go on for hours.

## Test
`test_images.py`. Its `test_the_reader_gets_through_that_picture` is marked: the decoder is stopped before it has come to an end.

## What it cost
One process for each picture. Each hostile one still takes up to 20 s, and a slow device may need a large photo cropped.

## The independent check
The change was read, and the first cases passed again. No new attack was run.
