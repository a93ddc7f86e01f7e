# many-meters-stall-restart

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With 12,000 policers an agent took 13 to 17 s to start, and its links were reported down meanwhile.

**Cause.** It never read the meters. It wrote each again, by a refused add and a change, and waited for a barrier after both: 24,000 turns of the daemon's main loop.

**Fix.** It lists the meters, and writes only those that differ, all behind one barrier. A refusal does not say which message it is for, so after one it lists them again.
In the case the agent was then ready after 3, 5 and 4 s, on an overloaded machine. With 12,000 policers on a lone bridge, its start took 1.5 s.

**Test.** The case `traffic/many-meters-stall-restart`, and `TestOnlyMetersThatDifferAreWrittenAndThoseAtOnce` in agent/internal/reconcile.

**Cost.** While the bridge refuses a meter, each pass lists them all.
