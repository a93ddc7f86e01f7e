# A forced draft ended a drain that no signer saw

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A rewiring was forced past a drain of ten minutes, and signed. That drain was replaced by one of eight hours, which `apply` ended with no `--force`.

**Cause.** The signed consent was an undrain of a port, so it held for any drain there.

**Fix.** The change lists the drains that it ends, each with its expiry and reason (`PlanChange.ends`). The preview and the history show them, and the cluster accepts the end of exactly those. See [admitting-changes.md](../admitting-changes.md).

**Test.** `TestAForcedDraftEndsOnlyTheDrainThatItsSignersSaw`, in internal/cli/operate.

**Cost.** A forced draft of the earlier release names no drain, so it applies only once the drain has ended.
