# ended-drain-stops-service

**Found by** a model tester of the clients and connectors, from a lead that a model had read in the code.

**How it showed.** A middle switch was drained for 3 s, and the drain ended by itself. A service over that switch was then made, and carried traffic. The switch's agent was killed, while its bridge went on forwarding and both neighbours kept their gates. The controllers made the first switch drop the service, and 0 of 20 packets arrived.
It showed in 3 of 3 runs. Where `undrain` had ended the drain, the path went on working in 2 of 2 controls.

**Promise.** A bridge whose agent is dead goes on forwarding (P92), and a path stays if its links are only down (P111).

**Class.** drop. It takes plain use and one ordinary fault.

**Cause.** `index.withheld` in `internal/controller/forwarding/wires.go` asks only whether a drain `Covers` a link that is down, and not whether it still holds. A drain that has run out stays in the plan.
So `restate` calls the link `cut` and withheld, and not `unattended`. `stalls` is then false, and `mend` orders the drop. By the same code, such a link's bypass is not counted after a cut.

**Fix.** `withheld` asks whether the drain holds, and its links are judged again when it runs out.

**Test.** `TestADrainThatHasRunOutStopsNoPath` in internal/controller/forwarding, and the case `ovs/ended-drain-stops-service`.
