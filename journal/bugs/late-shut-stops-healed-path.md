# A link is shut just after its switch's agent has returned

**Found by** the deriver's property test with reverses, on seed 61278, which is 1 of the 300 from 61000.

**How it shows.** A switch is being [shut out](revoked-switch-reaches-past-dead-agent.md), and its link returns while a neighbour's decision, or the report of it, is still on its way. A path that takes the link then loses its packets until that report is in, and the next decision has been installed.

**Class.** lost packets.

**Cause.** A decision may be taken at any later time, and nothing in the view says that one is on its way.

**Open.** It needs a revoked neighbour or a gate that the plan lacks. Keeping paths off every link for a while after its return would only make it rarer, and slow all other repairs. A step that holds only while the link is down would not do for a switch that keeps its links and takes no decisions.

**Test.** `TestAShutThatComesAfterTheAgentsReturnStopsNoPath` in internal/controller/paths, which is expected to fail.
