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
