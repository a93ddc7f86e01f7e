# far-switch-falls-behind

**Found by** a tester (a model), on the real programs, at 77c65aec. **Area:** agents.

**How it showed.** A cluster was founded with `--latency 4s --round-trip 500ms`. A switch 500 ms away, on a line with no loss and no limit, gained 5,000 flows and then changed 600 a second. Nothing failed.
It saved one report in about 1.7 s, so its backlog grew to over 12,000 changes. None of five later changes was saved in 4 s. In a longer run at 600 ms the wait reached 26 s, and still grew.
It showed in 3 of 3 runs. The agent of 13b75d06, with the same controllers, kept up in 2 of 2, and took 0.6 to 1.0 s in the run that was read. In 2 of 2 controls, at 100 ms, all were in time.

| Round trip, default settings | This agent | 13b75d06 |
|---|---|---|
| 600 ms, a table of 20,000 flows | 85 s | 26 s |
| 250 ms, 1,000 changes a second | a wait of 12 s, and growing | 2.2 s at most |

Those are single runs. At 250 ms a second run, with `--latency 5s`, kept up, so that is about the threshold.

**Promise.** P4 and P18: the promised latency holds for far sites if `--latency` and `--round-trip` say so. **Class:** promise. It is new since 13b75d06, with the fix of [table-holds-link-on-slow-line](table-holds-link-on-slow-line.md).

**Cause.** `depth.saved` (internal/switches/reporter/depth.go) takes a receipt's whole time for the line's time: `carries = load * 500 ms / took`. Once the round trip and the commit alone take 500 ms, each receipt shrinks the window, down to one report, however wide the line.
`awaitsGrant` then adds a round trip for each grant, and stops small reports. Only an empty queue resets `carries`, and under steady changes there is none. `lineTime` does not follow the plan's latency, and the quickest round trip is not taken off.
By reading, slow commits do the same to a near switch, as in a cluster whose own sites are that far apart.

**Fix.** The window is what is saved in 500 ms and four of the switch's quickest receipts. A late receipt of a load that did not fill the window shrinks it only in proportion, and a timely one never does.

**A wrong guess.** I first allowed two of the quickest receipts. That passed in the reporter's test, whose streams cost nothing, and failed on the real programs. There a stream ends after an idle second, and the lender changes often, so most bulk took three round trips, and some four.

| Real programs, on a busy machine | With the fix |
|---|---|
| The case, five times | right each time; the last change took 0.8 to 1.0 s |
| 600 ms, a table of 20,000 flows, once | 15 s |
| 250 ms, 1,000 changes a second, once | 0.3 to 0.5 s |

**Cost.** On a line that is both far and slow, a link-down may wait for four more round trips' worth of a table. A liar that delays every receipt can widen the window by four times that delay. Neither was timed.
On the simulator's near, slow lines the longest wait is as it was: 5.7 s at 128 kbit/s.

**Test.** `lab/cases/agents/far-switch-falls-behind`, and `TestAFarSwitchKeepsUpWithSteadyChanges` in internal/switches/reporter, which took 11.8 s without the fix.
