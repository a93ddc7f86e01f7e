# path-moves-onto-shut-gate

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** A cheaper link was repaired while the table at its far end was full. The review moved a working path onto it, and the fence dropped every packet.

**Cause.** Paths were judged by costs and by the service's own rules. The gates were in the view, and nobody read them.

**Fix.** The index keeps each switch's fence and gates. A link carries a service only towards an end that has no fence, or a gate for it. That holds for new paths,
patches and paths in use, which are mended when a gate shuts.

**Test.** `TestAPathKeepsOffAShutGate` in internal/controller/forwarding, which fails on the code before.

**Cost.** A link is used only once its gate is reported. When the best route meets a shut gate, the second search avoids links that are shut at either
end, since the router's links have no direction.
