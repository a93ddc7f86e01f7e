# audit-exits-clean-in-doubt

**Found by** a reviewer (a model), from the manual.

**How it showed.** `audit` exited with 0 though it could not follow a way, so a script took a possible bypass for none. `trace` ended at a miss in a table that is set to `continue`, and a loop that needed the setting was not counted.

**Cause.** The exit status went by the faults alone, and the view did not hold the tables' settings.

**Fix.** The status is 3 if there is no fault but something is unfollowed. Each second the agent reads the settings over OpenFlow 1.2, the last version that shows them, and reports a stand-in flow for each table that continues.
If the bridge does not offer that version, one stand-in says so, and audit doubts every miss there, [as before](audit-assumes-miss-drops.md).

**Test.** `TestATablesMissSettingIsFollowed` in lab/ovs, and `TestAuditFindsALoopThatNeedsAMissToGoOn` in internal/state/trace.

**Cost.** One short connection to the bridge each second. A revoked switch that is still cabled gives the status 3, so `TestRevokedNeighbourIsFenced` now expects just that one doubt.
