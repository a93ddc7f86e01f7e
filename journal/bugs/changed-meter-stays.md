# changed-meter-stays

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Another program changed the rate of a line's meter with `ovs-ofctl mod-meter`. For as long as the agent stayed connected, a line of 1M passed 8 Mbit/s, and nothing said so.

**Cause.** The reconciler trusted its own note of each meter, and asked the bridge for word of other programs' groups alone.

**Fix.** It asks for word of meters too. On any, it lists the bridge's meters and writes those that differ, as it does [at its start](many-meters-stall-restart.md).
A meter with another band or other flags differs too, and one that is not wanted is deleted. So are those that an earlier run left, which used to stay for good.

**Test.** The case `traffic/changed-meter-stays`; `TestOnlyMetersThatDifferAreWrittenAndThoseAtOnce` in agent/internal/reconcile; `TestOnRealBridges` in agent/internal/bridge.

**Cost.** One listing of the meters for each pass that follows another program's change.
