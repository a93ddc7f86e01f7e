# One lost frame makes an orderly restart take the link down

**Found by** a tester (a model) of lossy links, at 77c65aec.

**How it showed.** On a link that lost one of the agents' frames in twenty, the view had the link down during 2 of 30 orderly restarts of an agent. It stayed down until that agent was back. A service with no other way lost none of its 18,000 packets, since the gates stayed.
The case loses the frames just as the agent stops, and showed it in 2 of 2 runs.

**Control.** With a short loss a second earlier the link stays usable, in one run.

**The promise that it breaks.** An agent that is stopped and started within 10 s drops no link (P91).

**Cause.** `Machine.Leave` sent one keep-alive on each port. A link otherwise outlasts three lost in a row.

**Fix.** The agent sends the same frames seven times in 300 ms, which is as long as the neighbour is sure to wait. The neighbour ignores the repeats by their number, so the seventh release's agents need nothing new. A stop takes 300 ms longer.

| Option | Verdict |
|---|---|
| Repeat until answered | A stop would take one round trip. It needs a new field, and a machine that runs on after it has left. It outlasts no more loss. |
| Tell the neighbour through the controllers | It needs a quorum, and the neighbour would have to ask before it reports any silent link. That slows every real failure. |
| Always wait 10 s for a silent neighbour | A dead agent or a one-way cut would go unreported for that long. |

**The case was changed.** It said "30 ms or so", but lost every frame until the agent had exited, however long that took. The neighbour then hears just what it hears of a one-way cut, which it must report, so nothing sent on the link can pass that script, and this fix does not.
The kernel now ends the loss after 100 ms. The seventh release fails the new script too.

**Tests.** `lab/cases/ovs/lost-farewell-drops-link` and `TestAFarewellOutlastsTheLossThatALinkDoes`.
