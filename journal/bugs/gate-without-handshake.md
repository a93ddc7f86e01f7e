# gate-without-handshake

**Found by** the tester of Open vSwitch (a model).

**How it showed.** A machine came back with an empty table and a host on a link's port. Its agent wrote a gate there, which stood for 10 s.

**Cause.** One list told the driver both which gates to keep and which to open, and the old certified up put the port on it.

**Fix.** The driver's first listing says which ports are `Gated`. Only those are kept, and any other opens only on a handshake of this run. Offers now sign both keep-alive nonces, since a replayed one would otherwise have been such a handshake.

**Test.** `TestAStartingAgentOpensNoGateWithoutAHandshake` and `TestAReplayedOfferOpensNoGate` in internal/switches/reporter.

**Cost.** A `Fencer` of another maker must set `Port.Gated`, or a restart shuts its gates until the handshakes.

**Wrong turns.** I planned to give `Fence` a second list. A driver with the old method would then have compiled, and silently ceased to be a `Fencer`.
