# robbed-switch-reports-late

**Found by** the drill's own verdict on `storm+lies`, in [cost-of-these-fixes](../cost-of-these-fixes.md): the switch whose key was stolen had a p99 of 19.4, 1.6 and 6.1 s. A model traced it.

**How it shows.** Every round of a tour of lies also tells `jam`, which signs that switch's next boot ten times a second, for six seconds of the ten. Four such rounds on the small network gave it a p99 of 5.9 s.

**Cause.** Two things add up.

- Each of the thief's boots ends the real agent's stream. The agent needs one commit to boot again, and another for its changes, and the thief needs only one to end that.
- The agent pauses before it answers, for 100 ms at first and twice as long each time, up to a minute. It starts over only after two quiet minutes. So in a tour the pause grows from round to round, and may outlast the theft.
  In that drill it lost its first eight boots at 0, 0, 0, 1, 2, 4, 9 and 20 s.

A p99 of one switch is its slowest few updates, so it depends on where those fall in a pause. That would explain the spread of the three runs, whose records were not kept.

**Open.** Nothing can mend the first while both hold the key: [stolen-key-silences-switch](stolen-key-silences-switch.md) has the rules that fail. A shorter pause would end the wait soon after a thief stops, but not within the promise while it goes on.
It would also have a cloned machine and its twin replace each other's whole table that much more often. It was left as it is.

**Harm.** The switch is [contested](../contested-keys.md) from the first theft, so no route uses it and readers are told. A new key ends the wait. It takes a stolen key, which no lying controller has by itself.

**Test.** `TestARobbedSwitchReportsWithinThePromise` in lab/sim is expected to fail.
