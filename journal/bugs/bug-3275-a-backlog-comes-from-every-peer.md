# Bug 3275: a backlog is fetched from every listed peer at once

Status: open (stall). A device that is far behind fetches its backlog from all its listed peers at once, so the same facts cross several times. On a slow link, list fewer peers until it has caught up.

**Found by** an independent check of the core. **Open.**

On one shared link of 1,000 kbit/s, a wiped device answered after 20 s and 2.1 MB with one listed address, and after 105 s and 18.7 MB with twelve. It costs time and bytes, and no answer is wrong.

By reading, each meeting works out for itself what the device lacks, and none knows what the others have asked for. No fix was tried: a meeting that left its share to another would let that one's peer hold it back.

The marked test is `a_backlog_crosses_about_once_however_many_peers_have_it`. Four peers send 1.45 MB, and one sends 0.43.
