# Leads, and what held

## The changed tests, read a second time

| Test | As strict as before? |
|---|---|
| `TestACarrierThatDiesAfterAllAskedForQuietHoldsNoChange` | No. It now hands the switch a standby's retraction after 200 ms. Its old story, with no such message, is not tested. The retraction is sent once, so its loss should still cost up to 3 s. The new test in lab/sim covers the controllers' side, and waits 250 ms before the carriers fail. |
| `TestASwitchThatHearsNothingSendsEverLess` | The limit of 40 is the same, but it counts only reports. A hushed switch sends probes in their place, at the same times, and the test does not count them. |
| `TestANeighbourReadsNoRecordByRepeatingAnOldPoll` | Yes. It covers queries. By the code, an old unsealed poll still gets receipts and what `state.lacks` adds. |
| `TestASwitchGetsNoMoreCarriedThanItsCredit` | Yes. |
| `TestABacklogIsSavedWithinASecondOfTheControllersRestart` | Yes. |
| `TestNoTwoControllersAnswerToOneSocket` | Yes. |
| `TestOneAddressCannotKeepAnothersHelloWaiting` | Stricter: four floods, each past the lobby's size. |
| `TestAThiefsFlowsAreInDoubtOnceItsKeyIsReplaced` | Yes. |
| lab/sim | Tests were only added. No seed or limit changed. |

## What held

- Five mixes of released and new agents relayed over two hops to new controllers. Each restarted while cut off, resynchronized 3,000 flows, and got its rule and a receipt, in 7 to 9 s.
- Released and new agents, by datagrams and by TLS alone, reported tables over eight kinds of line, across a cut of 10 s. In that one run, new agents did as well or better by datagrams.
- The record check, with 24 switches for 3 minutes:

| Seed | Breaches | Whose |
|---|---|---|
| 95101, 95102, 95104 | 288, 166 and 123 of `P138` | The checker's. It did not know that a write which leaves half a pair is refused. Once mended, it finds no breach in those records. |
| 95103 | `P39` and `P40`: two controllers got SIGKILL | Very likely the first draft of `stop-hangs-after-replacement`, whose clean-up signalled the ids of exited agents at about that time. The seed was not run again. |

## Leads

- At 64 kbit/s with a queue of 4 s, 3,000 flows were not saved in 90 s, though over 700 KB went up. Released agents do the same. It may be `table-holds-link-on-slow-line`.
- By TLS alone, a new agent was slower than a released one at 50% loss (91 s against 26 s), and after the cut at 128 kbit/s (52 s against 23 s). Each is one sample.
- `overdraws` counts only reports of one boot, and `takePolled` does not call it.
- A liar that asks for quiet and takes it back, in turns, has the switch send it the whole window each time.
- A flood of hellos from the switches' own IPv6 /64 or NAT shares their line in the lobby.
- A hushed switch that can send but not receive, and has no relay, no longer gets its link-downs saved.
- A released agent that is relayed, with a wrong clock and a certificate over a minute old, gets no rules or pages until it has a newer one.
- `finish` in lab/cases/cluster/lib.sh kills every id left in `PID`, even one whose process has exited and whose number has been used again.
- Seed 940690 of `TestALinkDownIsSavedWheneverSomeWayWorks` failed, alone of the 1,000 from 940000. It is traced in [ports-asked-by-failing-datagrams](bugs/ports-asked-by-failing-datagrams.md).
- A thief of a switch's key who takes a new cookie within each of the switch's round trips keeps its datagrams from being acted on: 0 of 20 were in a unit trial, and 0 when four paths were kept. At half that pace it was 10, against 16. The switch should then turn to a stream, which was not played.
