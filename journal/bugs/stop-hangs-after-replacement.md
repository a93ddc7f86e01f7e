# stop-hangs-after-replacement

**Found by** a model tester of the fixes to how switches reach the controllers.

**How it showed.** Switches are cut off while two controllers are replaced by new ones at the same addresses. The line returns, and all follow the change and are served. At the next SIGTERM some agents never exit: `Agent.Run` waits in `aside.Wait` for a `Port.Run`.
With 40 switches, 3 agents hung in each of 2 of 3 runs. With 100, 16 hung. With the newcomers at other addresses none hung, in 2 of 2 runs. A pardon also puts a new key at an old address, and was not tried.

**The promise that it breaks.** `Agent.Run` returns once its context has ended, and an orderly restart keeps the links up. The hung agent has said its farewell, so its neighbours take all its links down after 10 s, while systemd by default waits 90 s before it kills it and starts the next.

**Class.** hang.

**Cause.** Since 65b1f868, `uplink.greet` opens a socket with a reader that the runner waits for. The newcomer refuses the old cookie at the same moment as another home brings the news. If the refusal is posted during the turn that takes the news, `uplink.Refused` runs after `setHomes` has closed that uplink, and greets again. The uplink is no longer in `runner.uplinks`, so nothing closes its new socket. `Welcomed` checks for a dropped uplink, and `uplink.await` does not.

**Fix.** An uplink knows that it is closed, and then sends no hello and takes no keys or addresses.

**Test.** `lab/cases/agents/stop-hangs-after-replacement`, and `TestARemovedControllersRefusalOpensNoSocket` in agent.
