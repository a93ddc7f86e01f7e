# keep-alive-off-by-default

**Found by** the reader of the documents (a model).

**How it showed.** A driver that left `KeepAlive` unset never reported a one-way failure.

**Cause.** The zero value meant light alone.

**Fix.** Zero is now 100 ms. `LightOnly` turns keep-alives off, and is refused for a `Fencer`.

**Test.** `TestAOneWayFailureIsReportedByDefault` in agent.

**Cost.** Ten frames a second on each lit port. Both ends must agree, as before, so a link between an upgraded agent and an earlier one that left it unset goes down, unless the new one sets `LightOnly`. The lab's 12,000 simulated switches set it, since their fibres fail only by going dark.

**Wrong turns.** I worked through falling back to light when a neighbour shakes hands with no keep-alives. It needs offers on every silent port, and turns the check off unasked, so I did not build it.
