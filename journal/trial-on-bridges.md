# A trial of tokens and filters on real bridges

A tester (a model) that wrote neither tried them on Open vSwitch 3.1.0's userspace datapath.

## What did not hold

| Finding | How it was found |
|---|---|
| [A restart opened the filter](bugs/restart-opens-the-filter.md) | admitted |
| [A flow for hosts hid `NO FILTER`](bugs/host-flow-taken-for-filter.md) | reading, then packets |
| [A filter's loop was taken for a drop](bugs/filter-loop-taken-for-drop.md) | reading, then `audit` on bridges |
| [Nothing paged for a plan that dead agents had not heard](bugs/unheard-plan-pages-nobody.md) | admitted |
| [A narrow circuit was still unseen](bugs/narrow-circuit-unseen.md) | a real bridge as the circuit |
| A drill that was not judged exited with 0, and one whose repair a starved machine put past its patience failed | reading. It now waits for the repair, and judges its time. With the lab stopped for 2.5 s in every 3, it exited with 3. |
| `TestABridgeThatCannotHaveItsFenceIsNotTrusted` counted a bypass in 5 of 25 runs, under the race detector beside busy loops | It was the test's own frame. Its wait for a shut gate took any drop for the fence's, also that of a spare label just swept, and it then sent a live label through the open gate. The wait now asks for the fence's flow. In 30 runs that drop came five times, and none failed. |

## What held

- IPv6, tagged packets and `ct`, through table 1 and through an appliance with nftables.
- A waypoint with no room in table 1, 250 or 251 passes nothing, and `audit` reports black holes.
- With every agent of a path down, any one that returns stops it under a new policy. A live bridge takes no label from a revoked switch, or from the dead agent's bridge beside it.
- `vouch`, in the reporter's simulation: a revocation or an unwiring that a recovery takes back, a lost key whose generation is given out again, a key replaced during a restart, and crossed parallel links.
- Width probes, in their model: 5% loss and outages of up to 199 keep-alives shut no gate in 100,000 rounds. By arithmetic a link that loses 30% of all frames is called narrow once in 2,000 probes, until its next probe comes.
- The drill passed alone, and beside 24 busy loops on its six cores. So did the tests of lab/ovs under the race detector beside 8.

## Replaced tests

23 bugs were planted, most of them where a replaced test had looked. The first round's tests missed seven.

| Planted | Now |
|---|---|
| A restored gate is kept for a replaced key | `TestAGateIsNotTakenUpForAKeyThatWasReplacedMeanwhile` |
| The greeter's port is not checked | `TestCrossedParallelLinksGetNoGate` |
| An earlier release's spare rules pass for lawful | `TestAnInheritedPathThatTheViewDoesNotShowIsStoppedByANewPolicy` |
| `audit` calls every open port a bypass | the case "an open port that skips none" is back |
| `audit` trusts a revoked neighbour | no test of `trace` sees it; `TestAGateForARevokedNeighbourIsShownUntilItsAgentIsBack` does |
| An earlier release's labels are vouched for under no policy | `keepsStage` still removes them, so nothing shows. The old test of that is back. |
| The later of two namesakes takes the name | Still missed. In the test's order that is safe. The opposite bug is caught. |

## Not tried

The kernel datapath, a recovery with real bridges, a lossy link with real packets, and an upgrade of bridges from the last release. The test that ran an earlier agent on a bridge was deleted with the old wire format;
`TestTheFenceOfTheReleaseWithLeasesIsReplacedWithNoGap` covers the flows that such an agent leaves.
