# Bug 2462: a QR code that was erased from a picture is read

Status: fixed

**Found by** an independent check [of two corrections](../checks/corrections-of-the-briefing-checked.md). **Fixed.** The fix of [bug 2721](bug-2721-transparent-dark-squares.md) bred it anew: release 0.2.0 has it, and the fix of bug 2714 had ended it.

An editor's eraser can make pixels transparent and keep their colours. If one of two codes is so erased, `import` says that the picture has several. If the only code is, `import` stores a revocation that the picture does not show. Cropping avoids both.

**Cause.** `qr::read` also searches the picture without its transparency.

**Simplest fix.** Lay it on black instead, which shows transparent dark squares too.

`test_an_erased_code_does_not_count`, in `honest_refusals/test_read_rightly.py`, shows it, and has a control.

## How it ended

The picture is laid on black, and the colours of transparent pixels are never read. It costs nothing.
