# audit-ignores-text-actions

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** A flow sent one copy to a firewall that dropped it, and another by a group straight to the last switch. `audit` was clean.

**Cause.** An action that is only text ended a way as unknown only if no other action had made a way.

**Fix.** It always does, unless it is on a short list of actions that neither send a packet nor change what a trace follows. So a rewritten destination counts too.

**Test.** `TestAuditCountsWhatItCannotFollow` in internal/state/trace, which fails on the code before.

**Cost.** More is counted as unfollowed: any extension of Open vSwitch beside an output, even a harmless one such as loading a register.
