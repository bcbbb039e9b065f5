# Bug 4257: an app's QR code left out a stolen tablet's earlier key

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

A depot that knew the tablet by its earlier key imported the code, and still trusted that. The fix of bug 150 lay in the daemon's route. It has moved into `export_urgent`, which the bindings and Rust apps call too.

Test: `test_a_bundle_has_the_revocation_of_the_earlier_key`. An app's code grows by one revocation for each such key.
