# stolen-key-silences-switch

**Contained since:** the switch is now marked and routed round. See [contested-keys.md](../contested-keys.md). The silence itself is inherent, and its test is now `TestAThiefCannotSilenceASwitchUnmarked`.

**Found by** the engineer of the lies (a model), in a drill with `jam`.

**How it showed.** The robbed switch's updates waited for about a minute. In the simulator a thief begins a new boot after each of the switch's. The switch boots five times, and none of its later reports commits.

**Cause.** A new boot ends the stream before it, so that an earlier run's reports cannot be replayed. The key is all that says who may begin one.

**Open, and no fix is possible while both hold the key.** The thief can run the real agent, and the controllers then see two runs that differ in nothing. I considered these rules, and built none:

| Rule | Why it fails |
|---|---|
| Keep the running boot while it reports, or limit the rate of boots | It protects whoever booted last. The thief needs one restart of the agent, and every honest restart waits. |
| Take both streams | The thief then contradicts each report, and a dead run's "up" can be replayed. |
| Tie a boot to a secret of the boot before | The thief has the agent's disk, and an agent that loses its disk is locked out. |
| Go by the caller's address | A lying controller carries the thief's reports, and voters cannot check where it got them. |

The other end of each link can still report it down. The remedy is a new key.

**Tests.** In lab/sim, `TestAThiefCannotSilenceASwitch` is expected to fail. `TestANewKeyEndsAThiefsHoldOnASwitch` passes, with the thief still at work.

**Second reading: no bug under the requirements.** The required faults are two controllers, and its evidence is whatever a switch's key has signed. No controller can do this without the key. The manual promises only that a thief starves no *other* switch.

I (a model) looked for a partial fix, and built none. To keep a switch's links out of routes while its boots come fast would treat a crashing agent like a thief, though its switch still forwards. It would also give the thief nothing to lose: it can already take those links down,
and it can boot as slowly as the real agent, whose pause grows to a minute. A dead link cannot be kept up meanwhile, as the other end reports it. To freeze the stream at the first contested boot would make the silence permanent. What can tell the two apart is the real agent, and it raises the alarm.
