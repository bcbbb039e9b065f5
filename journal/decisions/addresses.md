# One reader for addresses

## The problem

There were four readers. `meet` added the usual port to an IP address but not to a name, `peers` and the API added none, `listen` took no name, and none took an interface's name.
An entry of `peers` that could not be read was tried for ever, and only the debug log said so ([bug 933](../bugs/bug-933-a-listed-peer-is-passed-over.md)). Whatever was left went to the system's resolver, which reads `192.168.4` as 192.168.0.4.

## The choices

| question | chosen | instead of |
| --- | --- | --- |
| the reader | one type, on the standard library's parsers. A host whose last part is a number must be a whole IPv4 address | a URL parser, which takes the short and octal forms too, and no interface |
| a slip in `peers` | the daemon starts, warns, and names the entry in `status` | refusing to start, as for other settings. A depot with one dead entry would be down after its upgrade, and an absent peer needs that line in `status` anyway |
| several addresses | each starts 250 ms after the last, and if no key is proved at one the rest are tried | one after another within 10 s in all, where a silent first address used up the time |
| a listed name | looked up beside each try, which dials what was found last. A name that has moved is due at once | looking it up within the try. With a silent name server, 16 names then held every place for 10 s, and a known peer was out of reach |

A bare `fe80::1:7420` cannot be told from an address that ends so. It is read as one, and errors show how.

## What other programs expect

Each was checked against its source.

| | source | what we did |
| --- | --- | --- |
| A one-shot query of multicast DNS got no reply | RFC 6762, 6.7, as four responders quote and implement it | A query from another port than 5353 gets a reply to that port, with its id and question, 10 s to live, and no cache-flush bit. Only on the device's own subnets and 16 a second, since a source can be forged |
| The textfile collector does not read OpenMetrics, so four counters lost their types | node_exporter's issue 1988 | Prometheus's own format, unless `Accept` asks for OpenMetrics, as the Prometheus server's does. No one text is right for both |
| BlueZ 5.66 has one notification socket | its `gatt-database.c`: `ccc_write_cb` only counts a second subscriber, and `sock_io_read` notifies all | A caller with no writer of its own is heard, so its announcement counts, and a subscriber that stays silent loses the socket at the next packet after 10 s. A second meeting cannot be had, since no notification can be addressed. This has run only against a unit test, not on that BlueZ |

## How an address is read and dialed

`meet`, `--listen`, the API and the settings read an address alike: `192.168.4.1`, `base.example:7420`, `2001:db8::1` or `[fe80::1%wlan0]:7420`. Without a port it means 7420, though a modem's must have one, and so must a name without a dot, which might be a nickname. IPv6 needs brackets before a port, and a link-local address needs its interface.
Anything else, such as `192.168.4` or `tcp://base.example`, is refused with the reason. Each address of a name is tried, a quarter of a second apart, until a key is proved at one. `listen` takes the first that the device has.

`status` names each entry of `peers` that has not been met since the start, or was not at the last try, and says why. A slip in one entry keeps the daemon from no other. While the name server is silent, a listed name is dialed where it was last found.
