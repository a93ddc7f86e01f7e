# former-flooders-stay-unheard

**Found by** a model, in [the record check of source routes](../record-check-of-source-routes.md).

**How it showed.** In two of two drills of `lies.csv`, nothing committed from 29 s on, for 1.6 and 3.1 s. Two controllers had flooded until 27 s, and two others began to lie at 29 s.
So five honest controllers were connected, which is all that promise 4 asks for. Nothing was lost or wrong.

**To see it,** play `cairn-lab gen small net --seed 7105 --seconds 16` with `--rtt 10,20,25` and these faults. The longest gap was 1,553 ms, and 1,597 ms with the program of 5be4ffd7, in one run each.

```
at_ms,action,target,arg
1000,lie,c4,flood
1000,lie,c5,flood
5000,honest,all,
6000,kill,c6,
6000,kill,c7,
14000,restart,all,
```

**Cause.** By the logs, the others did not hear the two until 3.5 s after the flood. A peer in debt is not listened to, and a flood's debt lasts for up to 8 s. That is by design, and the promises leave it out.

A controller with no quorum did cut the debt to a second, but only once it was stale. And with nothing saved up, the peer's pings and pongs went unread for a second more.

**Fix.** When the peers that talk and owe nothing are no quorum, each debtor gets a full budget, at most once in 8 s. A peer that still floods gains 100 ms of work by that, and only while more than f are out.

**Test.** `TestFormerFloodersAreHeardAsSoonAsTheyAreNeeded` in lab/sim. The longest wait is 296 ms, and 2,056 without the fix. In the drill above the longest gap was 161 and 146 ms, against 1,538 and 1,593.
