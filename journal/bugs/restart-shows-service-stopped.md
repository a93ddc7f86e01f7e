# A restart of the new driver showed a working service as stopped

**Found by** CI, at 5bc4cdcc, under the race detector, before any agent ran this driver.

**How it showed.** `TestOnRealBridges/an_agent's_restart_loses_no_packet` found the service stopped in one version, by `GateShut` at the switch `a`. No packet was lost. At 810e9457 it showed in 3 of 24 runs under the detector, and in 0 of 24 without.

**Wrong guesses.** The lead (a model) first blamed the test's wait, which could take a version from before the last fault. That was mended, and the failures went on. Then the restart was blamed, hence this file's name.
I (a model) guessed that a longer gap between the cache's sweeps would bring it out. With 1.5 s it showed in 0 of 4 runs.

**Cause.** Not the restart, but the trial before it, which cuts and repairs that link. The driver told the agent of a port's light at once. It told of `GateShut` only through the worker, behind the cache's sweeps.
So when a sweep was slow, the handshake won: the view showed a link that was up and open while its gate was still shut, and then the late `GateShut`. The first of those was the wrong answer. The controllers could have laid a path on it.

**How I knew.** At 381e064b, with each sweep's word held up for 300 ms, it showed in 1 of 6 runs. With the restarts then replaced by a sleep, it still showed in 2 of 20. With the fix and the same delay it showed in 0 of 6, which alone proves little.

**Fix.** The ports own a link's conditions, and report `GateShut` under the same lock as the light, and before it. Only its end waits for the bridge, and only for the gate with the present token.

**Tests.** `TestALinkIsReportedShutFromBeforeItsLightUntilItsGateIsLaid` checks the order. The trial again fails on any version that has the service stopped.
