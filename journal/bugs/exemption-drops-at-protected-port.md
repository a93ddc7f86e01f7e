# exemption-drops-at-protected-port

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** One port of w, that of its link to e, had `protected=true`. A service that had to avoid the link's bypass lost 20 of 20 packets with every link up, in 4 of 4 runs. `service status` said that it carried, `trace` said "delivered", and `audit` exited with 0. The control, with no constraint, passed, and so did 13b75d06.

**Promise.** A constrained service carries traffic if a path meets its constraints. An `audit` that exits with 0 means that there is no black hole.

**Class.** wrong, and drop. The area is ovs. It is new in 0259bedd.

**Cause.** A protection makes its port the in-port, and `exemption` then outputs to `IN_PORT`. Open vSwitch sees a packet from one protected port to another, and drops it. Other rules clear the in-port first. The echo also outputs to `IN_PORT`, so by the code such a link has no echoes, and its renewal never ends. That was not run.

**Fix.** The exemption moves the port to a register, clears the in-port, and outputs by the register. The echo is unchanged.

**Test.** `TestAnExemptServiceTakesNoBypassAndAnotherDoes` in agent/ovs, and `lab/cases/ovs/exemption-drops-at-protected-port`.
