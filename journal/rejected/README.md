# Rejected designs

Each entry is a design that was modelled or built, and why it is not in the product.

| entry | its subject |
| --- | --- |
| [three-ways](three-ways.md) | A simpler wire has one room for unknown keys, and one flood fills it on every device |
| [permanent-marks](permanent-marks.md) | If marks outlast a fall, a revoked thief's junk travels again, and a wrong yes remains |
| [alarms](alarms.md) | An alarm for a dropped revocation silences a phone, or ends too soon |
| [removals](removals.md) | Removals that veto a roster arm thieves, and leave 45% of the yeses for removed members |
| [self-revocation](self-revocation.md) | Whoever photographs a request could revoke the device's old keys |
| [anchor](anchor.md) | A stamp outside the backup is less safe on plain Linux than the rules for witnesses |
| [bulletin-chain](bulletin-chain.md) | An hourly chain of bulletins arrives slowly, and one lost link ends it |
| [origins-and-closings](origins-and-closings.md) | Revocations that stay filed under a fallen chain arm thieves, and five smaller changes end no case |
| [dated-first-flight](dated-first-flight.md) | A long first flight for recent calls only would show an outsider the offset of the clock |
| [parity](parity.md) | A parity lets a start skip most of the second copy, but two damaged places and a wipe then lose a revocation |
