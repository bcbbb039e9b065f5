# Bug 12301: after years of turnover, any new fact still costs two devices a round of names

Status: open (stall). After about 600 devices have been retired, devices that joined at different times keep different old revocations. Each meeting between them that follows a new fact then takes 8 to 35 KB, and their first meeting up to 150 KB. Short meetings on a weak link can need several tries to finish. Revocations of live keys do not wait for this.

**Found by** measuring the fix of [bug 12300](bug-12300-turnover-makes-meetings-grow.md). Release 0.3.0 has it too, at a higher cost.

A round is spared only while neither store has changed. These costs remain, with 10,000 retired devices:

- **A further retirement** costs a depot about 40 ms where the first costs 7, and its caller 70 ms where the first costs 11. The offer is made from all unattached revocations, though in memory.
- **The first change after a start** lists the unattached revocations and the dead keys, in about 2 s of a depot's processor. An admin's device also lists the former to sign its bulletin. The dead keys are listed again after 256 new ones, by each meeting that needs them at that moment.
- **A first meeting** hears the peer's pages. A restart no longer loses them. But a device keeps 512, which is about five peers' worth, and a thief can push all of them out.
- **Some idle meetings are never spared,** since a draw could still bring a revocation. That is so if the peer has more than it names, and is partial. A device with over 8,192 dead keys was not spared either, until [the cross-check](../decisions/cross-check.md) covered them all.

**Not fixed.** [The decision](../decisions/turnover.md) has a design that spares a round across changes, and why it was not built.

**Test.** `nor_does_an_everyday_fact_bring_the_round_back` in `meetings/converging/stalls/turnover.rs` is marked. `a_device_with_many_dead_keys_is_spared_its_rounds_too` has lost its mark.
