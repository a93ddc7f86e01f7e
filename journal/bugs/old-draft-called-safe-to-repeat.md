# old-draft-called-safe-to-repeat

**Found by** a tester (a model), with the real `cairnctl` of 5be4ffd7 on a finalized cluster. **Area:** ops.

**How it showed.** The old program drafted a change with no complaint. This release's `plan apply` sent it for 30 s, and ended with "not known to have committed; applying it again is safe".
Below that, each controller said that "the operators were shown a false copy of the plan", which reads as an attack. The change could never commit. **Class:** a lasting refusal shown as a passing one.

**Cause.** An old program drops the plan's rules when it reads it, so the operators sign the hash of another plan. `apply` checked the change only against the copy in its own file.

**Fix** (the same model). `apply` compares that copy's rules with the cluster's, and refuses before it sends anything. The old program's own `apply` cannot be helped.

**Tests.** `TestADraftThatLacksTheClustersRulesIsRefusedUnsent`; `lab/cases/ops/old-draft-called-safe-to-repeat`.
