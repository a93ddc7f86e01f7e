# record-check-mixes-tables

**Found by** a model tester, with the record check's seed 4120.

**How it showed.** A tenant's service with a route was "not carried" for the last 60 s of a run. A recovery with a loss had come before, and the first guess was that it, or the new bars, had stalled the service.

**Cause.** The check's own switches were at fault. A controller's folder had the service's first rule, with its label and output, and a whole path. The check kept rules by their match alone, although `Installer` says that the table counts too. A bar in table 252 has the very match of a tenant's first rule in table 0. So setting a bar replaced that rule, removing the bar deleted it, and the agent was told of neither.

**Fix.** The check's switches keep rules by table and match, and follow packets in table 0. They still do not act on bars.

**Test.** `TestABarLeavesATenantsFirstRuleAlone` in lab/recordcheck.
