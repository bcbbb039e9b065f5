# Bug 2724: the console cannot rescue a device with 2,000 subkeys

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2704 bred it. It gave the command the whole plan as one argument, which Linux limits to 128 KiB, so the page said "Argument list too long". It now gives a hash of the subkeys. It also passes `--give-up-key` only if a risk was ticked, as before, since that flag turns off a last look at the risks.

"A plan with thousands of subkeys reaches the command that checks it", in `browser/telling-truly.test.js`, shows it. The fix costs nothing.
