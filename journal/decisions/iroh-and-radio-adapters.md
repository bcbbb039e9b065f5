# An app's records by iroh, and adapters for LoRa radios

A new user could not move an app's own data, and the radios that relief teams own speak no KISS. Both are now served from outside the daemon, with no change to the wire.

## The iroh example

**iroh-docs does the syncing,** and not a protocol of our own over iroh's streams. The point is that an existing engine carries the data. One hook of the endpoint, `after_handshake`, covers its three protocols in both directions.

**It asks the daemon's API.** Linking the library would compile it a second time in CI, and the example would need its own meetings. Its dependencies take 335 CPU-seconds to build unoptimised. Clippy runs as the compiler of the example alone, so they are not also checked.

**It polls `must_disconnect` five times a second.** The stream of events would be a little quicker, but needs code for reconnecting, and a cut-off key has no event of its own.

**A yes lasts five seconds.** `must_disconnect` is false for a member who is only removed from the roster. That suits a shell session. But iroh's gossip keeps one connection open for days, and the removed member would go on reading. Closing costs little here, since the app calls again.

**Records are not signed by the device's key.** iroh-docs would sign bytes whose beginning is not among those that the key's other uses keep apart. So the example says that it judges connections only.

A wrong guess: `secret.key` is not a plain OpenSSH file once a device has joined. Comments follow the key, which OpenSSH ignores and the crate `ssh-key` refuses.

## The adapters

They pose as a KISS modem, so the daemon's timers, pieces and outage handling serve them unchanged. Drivers inside the daemon would need Meshtastic's protobufs and all of Reticulum in Rust.

The estimate was 30 lines each. Each has 50 to 80, and they share 120, mostly so that nothing stops silently:

- The port is open only while the radio can send. An adapter that always listened would hide an outage from the status, and the daemon would spend its early repeats on it.
- A Meshtastic node without a region takes packets and sends none, so the adapter checks that.
- The adapter reads the daemon's `config.toml`. With the default `kiss_max_bytes`, short forms fit Meshtastic and the whole revocation does not, so the slip would show only in the fifth repeat on a bad day. Exiting at that moment would be worse than dropping the frame, so it refuses to start instead.
- The AX.25 header is taken off for the air, which saves 16 of 122 bytes.

Reticulum drops a plain packet after one hop. Reaching further needs a destination for each hearer, and announcements that tell who is there. The daemon relays anyway, so a plain broadcast was chosen.

No hardware was used. The mock node follows the client's sources, so it cannot show that real firmware agrees.
