# Installing release 0.3.0

Tried as a new user would, on fresh clones of `4412dc37` and `dcc08210`, on a busy machine.

| step | outcome |
| --- | --- |
| The README's demo | It built and ran in 4 minutes, of which the fleet took 12 s. Every promise held |
| `packaging/debian/build`, and the README's lines with the program from that package | The depot said `trusted`, the driver `Now revoked`, and the depot then `untrusted` |
| `cargo install --locked --git` with a `file://` URL, and the same lines | The same |

The package was unpacked and not installed, so its service did not run. `scripts/test-platforms` was not run for this release.
