# Retired chains pile up while a service keeps changing

**Found by** a model that was porting the old deriver's tests.

**How it showed.** A service got new, lawful constraints every 0.8 s. After 60 changes its egress had 61 rules, so one application could fill a switch's table.

**Class.** wasted room.

**Cause.** Retired chains stayed until the ingress rule was a second old, for the packets on their way, and each change renewed that rule.

**Fix.** Only the newest three wait for that.

**Test.** `TestRestlessConstraintsPileUpNoRules` in internal/controller/paths.
