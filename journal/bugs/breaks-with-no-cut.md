# breaks-with-no-cut

**Found by** a tester of the released programs (a model), once. With 100,000 services on the reference network, in a storm with faults, the lab counted 6,730 breaks that began with a change of rules.

**How it was traced.** I (a model) had the lab's replay print what a packet met at the start of each such break, in two drills of `demo` with round trips of 10 to 25 ms and no faults, on three busy cores. **All 1,357 began with a drop at the service's first switch.**
None was a turn into a missing rule, or a removal of one in use.

| What had made the path work just before | 3,000 services, 20 s | 6,000 services, 40 s |
|---|--:|--:|
| A link or a switch had come back | 0 | 1,308 |
| A change of rules, within 4 s of the first switch's return from a power cut | 47 | 2 |

**Cause.** `mend` makes the first switch drop whenever the view shows no path that can be repaired. The view is a commit or two old, and the drop is installed whatever has happened since.

1. The view has no route. The link returns, and the old rules carry packets again at once, while the view learns of it only after a handshake and a commit. A drop from meanwhile then ends a path that works. The service comes back by the [slow queue](services-left-out.md).
2. The first switch has lost power. Until its survey the view has its old first rule, so a repair sends it a turn. The survey then shows no first rule, and a service that has none starts with a drop. The switch takes the turn, carries packets, and takes the drop.

I inferred the second order of events from the times, and did not read it from the history. Both repeat in the deriver's test world. The large run was not played again, and with faults it may also have held [late turns](second-turn-finds-rules-swept.md).

**Fix.** A path with no route stays while its links are merely down: it loses its packets there by itself. It is still dropped at its first switch for a drain or a revocation. And each step names the rule that it replaces, so an agent skips one that is late. A drop that enforces a policy is never skipped.

Draining a service's end also stops it with no warning, and nothing alerts on a service that is down.

**Test.** `TestNoChangeOfRulesBreaksAPathThatWorks` in internal/controller/forwarding plays both.
