# deadline-doubles

**Found by** the tester of load (a model).

**How it showed.** Whoever led was paused for 0.3 to 1.5 s, fifteen times in 12 s, with six controllers connected throughout. The leader's deadline T went 75, 150, 300, 600, 1,200 ms,
each later pause stopped all commits for that long, and the storm's p99 was 1,240 ms.

**Cause.** `Judge.Begin` doubled T after every f+1 short terms, "as one of them must have been an honest leader's". That holds only if the same f controllers are at fault for ever.
A fault that moves hits each leader in turn. `Relax` took back one doubling in ten seconds.

**Fix.** Doubling exists for a network so slow that no leader can finish a block. So short terms that made certificates double T once at most, and only f+1 terms with no certificate double it further.
And the doubling ends as soon as a leader has kept the plain deadline for one promise. A leader that goes on using the longer one still has it halved every ten seconds, so a liar cannot keep it.

**Tests.** `TestAPauseThatMovesFromLeaderToLeaderStaysWithinThePromise` in `lab/sim`, which fails on 8d4d74e. `TestTermsWithCertificatesDoubleTheDeadlineOnlyOnce` and
`TestADeadlineThatIsNotInUseFallsBackAtOnce` in `pace`. The tester's drill then had a p99 of 158 ms, and T never passed 150 ms.

**Cost.** On hosts whose stalls come less often than twice a second, T now falls back between them, so more leaders are deposed. Each change costs about 30 ms.

**Not taken.**
- Leave out terms whose leader was silent. It does nothing for a slow liar that moves, and on a network that delivers in bursts every leader looks silent.
- Reset T at each certificate. A network that really needs 300 ms would then lose six terms for each block.
