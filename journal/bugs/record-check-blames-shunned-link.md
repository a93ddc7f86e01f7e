# record-check-blames-shunned-link

**Found by** a model tester, with the record check's seeds 4103, 4104, 4110 and 4120.

**How it showed.** A lit link read as down for a few seconds, after a cost of it had been saved. That broke "what is saved stays" 52 times, and "only what switches did and signed shows" 10 times.

**Cause.** The judge was wrong. In each record one end was revoked, and the other had a new cost that the view could no longer take. That end then signed a "down", as it has done since [revoked-neighbour-fills-stream](revoked-neighbour-fills-stream.md). The saved cost showed until then. The new cost was certified only after the new key's handshake, or in seed 4120 by the loss of light that replaced it. So no agent called saved what the view lacked. The manual did not tell of this "down".

**Fix.** The judge excuses a down link if a later step has been taken, and the one end that still says "up" was revoked between the saved step and the answer. The last reads must still show the link up. A "down" that a restart beside a revoked end causes, with no new cost, is not excused; none of these records has one. The view's reference now describes both.

**Test.** `TestOnlyItsFarEndsRevocationExcusesADownLink` in lab/recordcheck. Judged again, the four records break neither rule.
