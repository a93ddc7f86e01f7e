# policy-with-no-role-panics

**Found by** `FuzzRecords`, once CI tried 10,000 inputs again. Two runs before it had passed, so the fuzzer's runs are not quite alike.

**How it showed.** A plan was loaded from records in which a policy had no role, and `Plan.Topology` panicked.

**Cause.** An edit with no role removes a policy, so no sound plan stores one. The loader did not check that.

**Fix.** It refuses such a record.

**Test.** The input is in that target's corpus.
