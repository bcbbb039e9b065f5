# Bug 11521: a Meshtastic node dropped the revocations, and nothing said so

Status: fixed.

**Found by** an independent check that followed other systems' bug reports. It was shown on the mock node, with two rules from the firmware's source. No firmware was run.

**How it showed.** The adapter said that the radio was ready, `status` had no problem, and no revocation crossed. Either the hearer's node had the role `ROUTER`, or the sender's had used up its duty cycle.

**Cause.** The adapter read neither the node's `rebroadcast_mode`, nor the answer with which a node refuses a packet.

**Fix.** A node that drops private packets is no modem, like one without a region. After a refused packet the adapter closes its port for 15 s, so `status` shows the problem and the daemon sends its news again afterwards. Closing the port alone would have made the device deaf for as long as its node lacks air time. So the node stays connected, and the last 64 datagrams that it hears wait for the daemon.

**Cost.** A node without air time hands on what it hears up to 15 s later.

**What is left.** The adapter cannot see other routers of the mesh. Between two refusals the port is open and `status` is clear. The daemon begins a revocation's repeats anew only five times, so after a long lack of air time the next repeat can be far off.

**Tests.** `test_nor_is_one_that_drops_private_packets` and `test_a_node_without_air_time_shows_in_the_status_and_still_hears_and_sends_afterwards` in `clients/radios/tests`.
