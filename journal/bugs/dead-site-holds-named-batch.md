# dead-site-holds-named-batch

**Found by** the engineer who played nine controllers on real processes (a model), with each site crashing in a burst.

**How it showed.** When dc3 died, nothing committed for 1.6 s, although the leader was in dc1 and its cuts were confirmed. Nothing was lost.

**Cause.** A voter echoed any ack that f+1 had sent, and with nine that is one site. Its acks had arrived, and the long batch, on the other connection, had not. So the batch fell due and was named,
and no survivor could make the block. The term ended only after ten deadlines with no certificate. The simulator's crashes had always delivered what was already sent.

**Fix.** An echo takes one ack more than a quorum can do without: four of nine, and still three of seven. A quorum's honest acks always reach that.

**Test.** `TestNineControllersNameNoBatchThatOnlyOneSiteHolds` in lab/sim, where a report waited 704 ms without the fix, and `WEAK_ECHO_SITE` in the lanes' model.
