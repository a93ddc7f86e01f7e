# robbed-switch-reports-late

**Found by** the drill's own verdict on `storm+lies`, in [cost-of-these-fixes](../cost-of-these-fixes.md): the switch whose key was stolen had a p99 of 19.4, 1.6 and 6.1 s. A model traced it.

**How it shows.** Every round of a tour of lies also tells `jam`, which signs that switch's next boot ten times a second, for six seconds of the ten. Four such rounds on the small network gave it a p99 of 5.9 s.

**Cause.** Two things add up.

- Each of the thief's boots ends the real agent's stream. The agent needs one commit to boot again, and another for its changes, and the thief needs only one to end that.
- The agent pauses before it answers, for 100 ms at first and twice as long each time, up to a minute. It starts over only after two quiet minutes. So in a tour the pause grows from round to round, and may outlast the theft.
  In that drill it lost its first eight boots at 0, 0, 0, 1, 2, 4, 9 and 20 s.

A p99 of one switch is its slowest few updates, so it depends on where those fall in a pause. That would explain the spread of the three runs, whose records were not kept.

**Why it stayed open.** Nothing can mend the first while both hold the key: [stolen-key-silences-switch](stolen-key-silences-switch.md) has the rules that fail. A shorter pause would end the wait soon after a thief stops, but not within the promise while it goes on.
It would also have a cloned machine and its twin replace each other's whole table that much more often. It was left as it is.

**Harm.** The switch is [contested](../contested-keys.md) from the first theft, so no route uses it and readers are told. A new key ends the wait. It takes a stolen key, which no lying controller has by itself.

## Fixed

The pause now starts at 4 ms, and ends and starts over whenever the driver has a change. So it grows only between idle twins, which is what it was for, and a switch with something to say boots at once.
A fixed short pause was not built: twins would replace each other's tables at every commit.

**A thief who boots at every commit** still keeps the agent from being heard. A running agent contests its key 44 ms after the first theft, or 85 across the national round trips (simulated).
But an agent that *started* under such a thief never had a boot saved, and so never contested. It cannot simply count the boots that it loses: a liar can show it a crash loop's old boots one by one.
It now waits until f+1 controllers have proved a version while they took writes, and for 500 ms more of the blocks' time, which is as far as an honest one of those can lag. Its earlier runs signed at most one boot past that version's. A second is another holder's.
That takes 558 and 619 ms from its start. It rests on timing: a false contest needs a crash loop, and three controllers that all lag by more than 500 ms while they call themselves fresh.
Two rules that need no timing were turned down. Boot numbers cannot leap, or a thief would use them up. An entry that puts the agent's nonce in the view outside its stream would change what a block does.

**Tests.** `TestARobbedSwitchReportsWithinThePromise` and `TestAThiefWhoBootsAtEveryCommitHasTheKeyContested` in lab/sim.
