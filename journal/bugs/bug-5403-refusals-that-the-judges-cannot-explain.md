# Bug 5403: refusals for want of room that the judges cannot explain

Status: open (stall). A device can refuse about a team for want of room, or as `fact_awaited`, where the checks find no cause. It is not known which of them is wrong.

**Found by** fresh seeds of the simulator, and by a record of real daemons, after the last fixes. **Open,** and not traced. No answer was wrong.

`--wide-damage --seed 7350103` fails with "lacks no declined fact": a device refuses as `fact_awaited`, and the judge knows of nothing that it could await. So do seeds 7450697 and 7452212 (`--resuming`). Seed 7451983 (`--wide-damage`) refuses as `no_room` with room, and in 7450847 (`--at-home`) a root does not answer at the end. The fixes of bugs 4051 and 4100 changed what is awaited, so they may have bred these. The judge may also be wrong.

In the record, one device refused 26 times about one team as `fact_awaited` although its disk had never been full, three times after a meeting that should have cured it. That checker does not know that damage can cost a roster too, which may explain it. It also could not explain one `just_started`.

The marked test is `a_device_awaits_only_what_it_has_declined`.
