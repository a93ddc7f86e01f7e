# backdated-block-commits-late-change

**Found by** a tester (a model), from reading, in [leads-core](../leads-core.md). Another model reproduced it in the simulator. It was not shown on real processes.

**How it showed.** A reader hands in a change of the plan, which only the leader takes, and all controllers then pause for three minutes. The leader dates its next blocks as if no time had passed, and the change commits.
`plan apply` had said that it might commit "for two minutes". The leader may be a liar, or a machine that was suspended with its clock. **Class:** wrong answer.

**Cause.** A change's time is held against its block's. A voter admits any time between the parent's and its own clock, so that writes go on when no two clocks agree. It deposes such a leader only after a second.

| Option | Verdict |
|---|---|
| Admit no cut that is over 10 s behind the voter's clock | Clocks that disagree would stop all writes. |
| No change in a term's first block | The leader has a second's worth of blocks, and need not even begin a term. |
| Refuse to ack such a cut if it has a change | Three acks override that, and a voter may not hold the batch yet. |
| **Cast no vote for the block** | Chosen. A voter has made the block by then, and knows what is in it. |

**Fix.** If a block has a change whose two minutes ended over 10 s ago by a voter's clock, that voter abstains for the rest of the term, or until the others have certified the block. The next leader dates its blocks afresh, which drops the change.
No block's content changes, so no version of the rules does.

**Cost.** A controller whose clock is over two minutes ahead does not vote for a change of the plan. If two others are down as well, writes stop until that change runs out, which takes two minutes at most.

**What no rule can mend.** A block that a quorum had locked when the outage began may have been certified, so it commits however long the outage lasts. Its votes were cast in time. The manual now says so.

**Tests.** lab/sim/backdated_test.go. On 200 fresh seeds, with pauses or crashes of all and two clocks held back, the change never committed, and to offer it without end cost an honest leader no term.
An honest leader dates a block by its own clock, and so leaves an overdue change out. The models in spec/ count no time, and are unchanged.
