# A working path is moved onto a dark link of a switch that has just booted

**Found by** a drill of the national network at 3,000 switches, in one of two runs.

**How it showed.** A region lost power, and its switches came back one by one. One said at 57.04 s that it forwards. From 57.17 s four working paths were turned through it, onto a dark link with no backup. The one that was followed was turned back 0.45 s later.

**Class.** lost packets.

**Cause.** Not traced. The timeline suggests that the link's two ends had died together, so that nobody reported it down, and that the booted switch's live links reached the view before its dark ones.

**Open.** No optional move through a switch in the first seconds after its `ForwardsSince` might close it. That has not been tried.

**Test.** None. `cairn-lab gen national net --switches 3000 --services 5000 --rate 500`, and a drill with `--rtt 25,45,60`, may show it as `services.unprovoked`. The run that did also had a liar, and a restart of all controllers at 45 s.
