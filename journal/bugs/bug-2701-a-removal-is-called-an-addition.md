# Bug 2701: settling a conflict, a removal is called an addition

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

One admin took a tablet off, while another gave it a fresh key. The console said "One admin added it" of that key, and ticking it cleared the flag. It said the same of any removed member if version 1 was in conflict too. `roster sign` said that it brought nobody back.

Both looked for the very key in the lists, and the console only in the roster in force. Both now also ask the device, as a rescue does, whether that key's device was taken off under any of its keys.

The last two tests in `browser/flags.test.js` show it. The cost is one local request for each key in dispute.
