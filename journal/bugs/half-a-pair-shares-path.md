# half-a-pair-shares-path

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** One of a diverse pair was put again without `diverse_from`. Both took one path, and the other was still listed as diverse and protected.

**Cause.** `checkPair` looked only at a put that names a partner.

**Fix.** Under the third rules a write is refused if it leaves a former partner naming a service that no longer names it, by a put or a removal. A change of the plan is held to the same. A long `service put` or `remove` that is refused for this reads the pairs, and sends each in one write.

**Cost.** A program that removed a pair one half at a time must now send both together. A half that was left before the upgrade stays until it is put again.

**Test.** `TestNoWriteLeavesHalfAPair`, `TestALongRemovalKeepsEachPairInOneWrite`, and the case.
