# Under a long promise an agent could contest its own key

**Fixed** before any release. Found by a second model, which read the new rule for [a thief who boots at every commit](robbed-switch-reports-late.md).

**Class.** wrong answer, with two liars. A contested switch carries no service until the operators give it a new key.

**How it shows.** The plan promises 10 s. The honest home is cut off from its peers, and goes on giving credit for that long. The agent restarts three times, 2 s apart, as systemd does it.
The two other homes show the next run those boots one by one, and it takes them for a thief's.

**Cause.** The agent took 500 ms for the most that such a home can lag. That is only the default: a plan may promise a minute.

**Fix.** Under a longer promise a home says with each proof how old that may be, and the agent goes by the most that any of the f+1 has said. A liar can thus put a starting agent's contest off by three minutes. Safety was preferred.

**What is left.** A home whose peers' disks are slow gives credit while its proofs trail by up to three promises. Under the default that is 1.5 s, of which the agent allows for 0.5.
A false contest then needs two liars, and three starts of the agent within 1.5 s. The packaged units wait 2 s between starts. A home of the last release does not state its lag.

**Tests.** `TestUnderALongPromiseOldBootsContestNoKey` and `TestUnderALongPromiseAProofSaysHowOldItMayBe`.
