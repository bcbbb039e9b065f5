# Bug 2708: six tabs stop the console, which blames the daemon

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

Each tab's stream of events held one of the browser's six connections. One tab now holds the stream, under a Web Lock, and tells the others. Ending the stream of hidden tabs would not have helped six windows.

"Seven tabs all get answers", in `browser/telling-truly.test.js`, shows it. If the browser freezes the tab that has the stream, the others still refresh every five seconds.
