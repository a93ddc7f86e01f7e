# A full table and a removed bypass ended ovs-vswitchd

**Found by** the fixer (a model) of the paths, in one of three runs of `ovs/seeded-trial` with only cuts, drains, full tables and paused agents.

**How it showed.** Open vSwitch 3.1.0 aborted with "assertion group != NULL failed in ofproto_rule_insert__()", and the bridge lost all its flows. A table was full, and a drain had just taken a bypass away.

**Cause.** One bundle deleted a protection's group, and then added a rule that the table refused. To undo that, Open vSwitch has to put back a flow that names the deleted group, and it aborts there. The sixth release's agent orders its bundles in the same way.

**Fix.** A bundle deletes its groups last, when nothing more can be refused.

**Test.** `TestABridgeOutlivesARefusedChangeThatRemovesAProtection` in agent/ovs. The daemon died without the fix.
