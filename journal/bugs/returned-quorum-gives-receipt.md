# returned-quorum-gives-receipt

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Five removed controllers returned with c6 and c7 in reach, which held the order. In their first second they certified a drain that the cluster lacked.

**Cause.** The first question for news came a second after the start, and the first vote did not wait for it.

**Fix.** A start votes only once it has tried to meet each peer. A quorum that is back after a long cut or pause gives no receipt until it has tried again. See [meetings](../meetings.md).

**Test.** `TestAStartWaitsForItsMeetingsUnlessItsPeersVote` and `TestAQuorumThatIsBackAfterLongIsFreshOnlyOnceItHasLookedForNews` in internal/replica; `lab/cases/admitted/returned-quorum-gives-receipt`.
