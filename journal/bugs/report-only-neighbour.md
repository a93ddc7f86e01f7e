# report-only-neighbour

**Found by** the tester of Open vSwitch (a model).

**How it showed.** With no fault, a host behind a report-only switch sent labelled packets past the firewall.

**Cause.** Any planned neighbour got a gate. Whether it had a fence was in neither the handshake nor the view.

**Fix.** An agent that is no `Fencer` says so in its signed offer and in the statement that it countersigns, and gets no gate. Its keep-alives say so too, which shuts an open gate within a round trip. An agent on Open vSwitch sends no frame while its bridge lacks the fence, so its word is about the bridge and not only its settings.

**Test.** `TestNoGateOpensForANeighbourWithNoFence` in internal/switches/reporter; `TestNoLabelIsTakenFromANeighbourThatOnlyReports` and `TestABridgeThatCannotHaveItsFenceIsNotTrusted` in lab/ovs.

**Cost.** Two bytes in the link-ups that such a switch countersigns. An `Installer` that is no `Fencer` can no longer pass a service to a switch that fences. The flag says "no fence", so that gates to earlier agents stay open in an upgrade; an earlier report-only agent is therefore still trusted until it is upgraded.

**Wrong turns.** The flag was first an unsigned field of the frame. `TestForgedFramesAreNeverSigned` flipped that bit and the frame was taken. Then any keep-alive with the flag shut the gate until the next handshake, so one late frame could shut it for good; now only the present partner's does.
