# A revoked switch reaches past a neighbour whose agent is dead

**Found by** a model that was porting the tests on real bridges. One line of `TestAGateForARevokedNeighbourIsShownUntilItsAgentIsBack` no longer held.

**How it showed.** The agent of `b` stopped, and its neighbour `c` was then revoked. Five seconds later a frame from `c`, with a leg's tag, crossed `b` and the firewall's switch, and reached a host at `a`.

**Class.** leak. No release had it.

**Cause.** [revoked-switch-keeps-gate](revoked-switch-keeps-gate.md) leaves the gate at `b` open. The old deriver then had all of `b`'s live neighbours shut their gates to it.
The new one had no such decision, and transit switches follow any header that a trusted neighbour sends.

**Fix.** A `Members` entry with no ports shuts a link both ways, so no new kind of entry was needed. Every neighbour of a revoked switch is given one, and its report is the acknowledgement.
A neighbour that has none is shut out by its own neighbours in the same way, and so on: over the links that are down at once, and over all 3 s after the first other neighbour reported.

| Option | Verdict |
|---|---|
| New tags for every leg at a revocation | Not built. Nobody knows which legs the switch has carried, so 200,000 services would cost a million reports, and the leak would last until the last. A reader's key would still give the new tags. It does not close `revoked-switch-keeps-gate` either: the dead agent's bridge keeps its old rule. |
| Shut out a switch whose port says that it is up to a revoked one | Kept only for links that the plan lacks. A gate outlives the neighbour's agent, and the port then says down. So a thief that stopped its agent first would not have been seen. |
| Shut only links that are down, as the old deriver did | Built first, and the test on real bridges still failed: an agent that stops in order keeps its links for 10 s. One that runs and takes no decision keeps them for ever. |
| Shut all the links at once | Every revocation would cut off the live neighbours, for the one commit that their reports take. |

**A wrong step.** At first any link that was shut counted as no wrong gate. A switch that had one then shut that link to a dead neighbour, was trusted, opened it, and so on for ever. Seed 2 of the property test with reverses found that.

Opening a link again can also lose packets, by taking a path off a backup that works. So it waits while the far end has the link shut too, or has no way on for that path. Seeds 83169 and 83247 of the property test found those two.

**Limits.** The view does not date a revocation, so where no other neighbour answers, only the fall of the links counts. A second dead agent on the way is shut out too. In a row of three whose links the view still has as up, the middle one is known only once it is silent, after 150 s.
A live neighbour whose report is 3 s later than another's loses its traffic until that arrives.

**Tests.** `TestWhatARevokedNeighbourSendsToADeadAgentsBridgeGoesNoFurther` in lab/ovs, and `quarantine_test.go` in internal/controller/paths.
