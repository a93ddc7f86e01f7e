# outage-drains-slower

**Found by** the tester who checked the record at full size (a model). It is a regression within [backlog-after-outage](backlog-after-outage.md), and is listed under that.

**How it showed.** dc1 was cut off from 4 to 8 s of the reference storm. On an idle machine, in turn, the backlog then drained in 1.2, 0.9 and 0.9 s at 8d4d74e, and in 3.1, 1.7 and 1.4 s at 76c9083. The simulated switches took 3.6 to 3.8 cores before,
and 4.5 to 5.4 after. Nothing was lost, and no read failed.

**Cause, in part.** The lead engineer (a model) played a cut from 3 to 7 s on another machine, twice for each build:

| Build | Switches' cores | Drained, s |
|---|---|---|
| 77fa680, before the change to the switches' calls | 3.0, 2.8 | 0.57, 0.53 |
| 8640d6a, with it | 3.5, 3.4 | 0.61, 0.70 |
| c5f99a6 | 3.6, 3.5 | 0.61, 0.63 |
| 76c9083 | 3.3, 3.5 | 0.68, 0.61 |

So the switches' extra work came with 8640d6a or one of the 16 commits before it, of which no other changes how a switch calls. The likely part is the scouts of [dial-caught-by-power-cut](dial-caught-by-power-cut.md): a switch whose
homes are in the cut-off site calls a fourth controller. The gap in the drain was far smaller in these runs, so it may be mostly the one host on which all 12,000 switches dial. Neither was shown.

**Open. No fix was tried.** The change stays, as the old bug held a switch's reports for 10 s with a quorum at work. The next step is to count the scouts' handshakes in this drill.

**Test.** None shows the difference, which is one of time. `TestABacklogIsLetInWithinThePromise` in internal/controller/gateway is expected to fail, and shows that the handshakes alone outlast the promise.
