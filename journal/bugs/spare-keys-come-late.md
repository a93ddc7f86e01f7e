# spare-keys-come-late

**Open.** It came with the pacing of keys in [crowds](../crowds.md), and is a narrow return of [lost-homes-found-slowly](lost-homes-found-slowly.md).

**How it shows.** For up to half an hour after its start, a switch with a high number has keys only for its three homes. If it loses all three in that time, it waits up to 30 s before it asks another controller for keys.
That takes more than two faults, or a cut between the switch and just those three.

**Cause.** The switch cannot tell that from an outage, in which every switch would make four more handshakes just as the controllers return.

**A fix to try.** Make a handshake cheap enough to need no pacing, or let a neighbour's word that it is being served end the wait.

**Test.** `TestASwitchThatLosesAllItsHomesTriesAnotherControllerAtOnce` in agent, marked as known.
