# slow-controllers-head-stands-still

**Found by** the engineer who traced the peak of memory (a model).

**How it showed.** In most loads of the reference network on one machine, one or two controllers made blocks for 3 to 4 s and made none final. Their peak was 650 to 880 MiB, against the others' 500 to 550.

**Cause.** The consensus core keeps only the newest commit certificate. While certificates come a little faster than the controller makes blocks, the block that it names is never made.

**Harm.** That controller gives no receipts and no new versions meanwhile, and keeps up to 256 blocks with their views. Nothing is lost, and no answer is wrong.

**Fix.** 9ec26ced, applied again: the core keeps one earlier certificate until its block is made, and moves the head there. It has [its figures](../socket-queues.md#the-peak-of-memory).
It matters more now that [receipts wait for five disks](../one-meaning-of-saved.md), since a head that stands still is on no disk.
No vote changes, and the models already let a controller apply any commit certificate.

**Test.** `TestAVoterThatIsAlwaysABlockBehindMakesBlocksFinal` in internal/replica/consensus.
A campaign of 2,500 schedules from seed 7,100,000, on 0fd1e96e, had no failure.
