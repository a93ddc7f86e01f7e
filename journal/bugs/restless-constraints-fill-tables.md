# restless-constraints-fill-tables

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** One service, whose constraints changed in every round for two minutes, had up to 72 rules at one switch. Past eight for each service a switch can be given no more labels, so other owners' repairs would stop there.

**Cause.** A change of constraints keeps the number, so that the path moves with no loss. Unused rules are swept once a service has rested for 3 s, and its owner decides whether it does.

**Fix.** When a service is rerouted, each switch with over three of its unused rules loses the expired ones. What is younger is bounded by 3 s of the grant's rate. A new number for each change would be simpler, but drops traffic at every honest change.

**Test.** `TestRestlessConstraintsPileUpNoRules` in internal/controller/forwarding.
