# spare-keys-come-late

It came with the pacing of keys in [crowds](../crowds.md), and was a narrow return of [lost-homes-found-slowly](lost-homes-found-slowly.md). It was never released.

**How it showed.** For up to half an hour after its start, a switch with a high number had keys only for its three homes. If it lost all three in that time, it waited up to 30 s before it asked another controller for keys.

**Cause.** The switch cannot tell that from an outage, in which every switch would have made four more TLS handshakes just as the controllers returned.

**Fix.** Keys now take one datagram each way, and a controller gives them a third of its cores at most. So a switch that hears too few controllers to be sure of an honest one asks the others at once.
One that has just started gives its homes 2 s. One that hears an honest controller still waits its turn, since a slow cluster gains nothing by more hellos.

**Tests.** `TestASwitchThatLosesAllItsHomesTriesAnotherControllerAtOnce` and `TestASwitchWhoseHomesAreOutOfReachGetsOtherKeys` in agent.
