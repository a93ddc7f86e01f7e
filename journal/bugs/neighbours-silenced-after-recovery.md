# neighbours-silenced-after-recovery

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** A switch got a new key after the backup that the cluster was then recovered from. Its neighbours put a link-up under that lost key into their next
boots, every home refused them, and nothing of theirs committed again. Fresh routes crossed a cut link.

**Cause.** The agent took a recovery for any other change of members, and its cache of neighbours' keys only ever moved to higher generations.

**Fix.** On following a recovery the agent forgets all keys and boots again (`startAfresh`). It also passes over records from before the recovery, or a home that is
behind would teach it the lost key anew. See [after-a-recovery.md](../after-a-recovery.md), which has the cost.

**Test.** `TestAKeyThatARecoveryLostSilencesNoNeighbour`. Its first form only closed the locked-out switch's connections, and the switch dialled again; the test's homes now bar it.

**Considered.** Replacing the whole machine with a new one would forget everything by construction. It would also drop waiting tags and the state that holds gates open.
