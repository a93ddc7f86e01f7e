# linearizable-after-member-change

**Found by** the tester of the clients (a model).

**How it showed.** With a trust file one change behind and two controllers down, every linearizable read failed, for good.

**Cause.** The barrier gave up at the third refused connection, before the replies that carried the change had passed their barriers.

**Fix.** A failed barrier is final only after a plain poll has shown no newer members (`orWithNewerMembers`).

**Test.** `TestALinearizableReadFollowsAChangeOfMembers` in client.

**Cost.** A linearizable read that fails takes one poll longer.

**What did not work.** Waiting for the remaining barriers was the obvious fix, and is not enough: a member whose barrier fails sends no changes with
its error.
