# slow-controllers-head-stands-still

**Open.** Found by the engineer who traced the peak of memory (a model).

**How it showed.** In most loads of the reference network on one machine, one or two controllers made blocks for 3 to 4 s and made none final. Their peak was 650 to 880 MiB, against the others' 500 to 550.

**Cause.** The consensus core keeps only the newest commit certificate. While certificates come a little faster than the controller makes blocks, the block that it names is never made.

**Harm.** That controller gives no receipts and no new versions meanwhile, and keeps up to 256 blocks with their views. Nothing is lost, and no answer is wrong.

**Why it stays.** A fix is in the commit 9ec26ced, with [its figures](../socket-queues.md#the-peak-of-memory). It has not been through a campaign in the simulator, or the models.

**Test.** `TestAVoterThatIsAlwaysABlockBehindMakesBlocksFinal` in internal/replica/consensus, which is expected to fail. With 9ec26ced applied, the bug no longer shows in it.
