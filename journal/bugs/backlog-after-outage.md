# backlog-after-outage

**Found by** the engineer who measured the release (a model): after all seven were down for 10 s, the backlog took 4.2 to 7.1 s on separate machines.

**How it showed.** I played the reference storm with all seven killed for 10 s, and with two liars throughout (`censor` with `mute`, and `censor` with `forge`). Everything ran on 12 cores of one busy machine, once for each row.

| Build | Commits resume, s | Drained, s | Switches' host late by, s |
|---|---|---|---|
| 8d4d74e | 2.0 | 36 | 24 |
| With the fixes since | 1.6 and, profiled, 1.8 | 25 and 25 | 15 and 22 |
| With a longer rest between dials, and a storm 5 s shorter | 1.4 | 17 | 10 |

No update was lost, the checker found no violation, and the forger was convicted. In the last run 938 reads failed while an honest controller was in reach.

**Cause.** Every switch needs a TLS handshake before it can report, and a home lets in 3,600 a second so that commits go on. A homeless switch presses all three of its homes, as any may be starting or lying.
That alone takes over 500 ms. The rest of these figures is the one machine: 12,000 switches redial about 30,000 times a second, which was 45% of their host's CPU. A late dial is then repeated, which makes the host later still.

**Tried.** The last row lets the rest between a homeless switch's dials grow with the outage, from 0.4 to 1.2 s. I did not keep it. It eases a load that real switches do not share, and a switch with two lying homes would wait up to 3.6 s for its third,
where it now waits 1.2.

**Open.** To meet 500 ms a switch would have to report with no handshake, which is a new protocol between switches and homes. `TestABacklogIsLetInWithinThePromise` in internal/controller/gateway is expected to fail.
