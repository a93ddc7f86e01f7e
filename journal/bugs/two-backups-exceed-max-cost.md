# Two backups in use add up past `max_cost`

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With no quorum and two links cut, packets were delivered by a way that cost 9, with `max_cost=6`.

**Cause.** Each backup was given all that the path left of the cost.

**Fix.** The first backup that such a packet takes rewrites its class to the one that has no backups. A waypoint writes the class anew, so the legs share the margin evenly. See [one backup a leg](../one-backup-a-leg.md).

**Cost.** A second failure on one leg waits for the controllers. A path with a waypoint has half the margin for each backup. It holds under rules 5, at switches with this release's agent.

**Tests.** `TestBackupsDoNotAddUpPastACost` in internal/controller/paths, `TestFeatures/cost` in lab/ovs/trial, and the case. The property tests no longer excuse a packet that took two backups.
