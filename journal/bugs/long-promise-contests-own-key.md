# Under a long promise an agent could contest its own key

**Fixed**, first for long promises, and then under the default one (see the end). Found by a second model, which read the new rule for [a thief who boots at every commit](robbed-switch-reports-late.md).

**Class.** wrong answer, with two liars. A contested switch carries no service until the operators give it a new key.

**How it shows.** The plan promises 10 s. The honest home is cut off from its peers, and goes on giving credit for that long. The agent restarts three times, 2 s apart, as systemd does it.
The two other homes show the next run those boots one by one, and it takes them for a thief's.

**Cause.** The agent took 500 ms for the most that such a home can lag. That is only the default: a plan may promise a minute.

**Fix.** Under a longer promise a home says with each proof how old that may be, and the agent goes by the most that any of the f+1 has said. A liar can thus put a starting agent's contest off by three minutes. Safety was preferred.

**What that left.** A home whose peers' disks are slow gives credit while its proofs trail by up to three promises. Under the default that is 1.5 s, of which the agent allows for 0.5.
A false contest then needs two liars, and three starts of the agent within 1.5 s. The packaged units wait 2 s between starts. A home of the last release does not state its lag.

**Tests.** `TestUnderALongPromiseOldBootsContestNoKey` and `TestAProofSaysHowOldItMayBe`.

## The rest, shown

`TestAHomeThatTrailsByThreePromisesContestsNoKey` was expected to fail. The honest home proves a version that is 1.36 s old, after four starts of the agent 300 ms apart, and the key is contested.

- **Allow for 1.5 s always.** That is one constant. But an agent that starts under a thief would contest a second later, and the thief's reports are believed meanwhile.
  `TestAThiefWhoBootsAtEveryCommitHasTheKeyContested` allows 750 ms, and it takes 558 and 619 now. A false contest stops a switch's services, and a late one leaves a thief on their paths, so safety kept the constant.
- **Have a home state how far its proofs trail just now.** That would cost nothing while the disks are quick, and is the fix.

## The second fix (another model)

A home that is fresh lacks nothing that is older than one promise, by the definition of freshness. One that takes writes and is not fresh may lack three. It now states whichever holds, if that is over 500 ms.
So nothing is added to a message while the disks are quick, and under a long promise a fresh home states one promise where it stated three. The agent is unchanged, and so the last release's agents gain too.

`TestAProofSaysHowOldItMayBe` fails without it. The agent's test plays the home itself and had the old home's silence written into it; it now gives the 1,500 ms that the home states.

**Cost.** Three bytes in a proof, and a contest of a real thief that comes a second later, both only while a home is not fresh. A home of 17bc9f12 still states nothing, until it is upgraded.
