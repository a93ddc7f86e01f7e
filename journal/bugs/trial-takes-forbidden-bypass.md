# Three frames took a forbidden bypass

**Open, and untraced.** Found by the fixer (a model) of the bridges.

**How it showed.** `lab/cases/ovs/seeded-trial` with seed 2 and 300,000 packets saw three frames of a constrained service on a bypass that it must avoid. That was one run, on a busy machine. Seed 1 was clean.

**Likely cause.** A cut just after a path is laid, as in [lawful-bypasses](../lawful-bypasses.md). Nobody has checked that.
