# history-omits-finalize

**Found by** a tester (a model), on the real programs. **Area:** ops.

**How it showed.** `history` listed the change that finalized an upgrade with its signers, and with nothing that it did. A recovery's draft uses the same words for the changes that it loses. **Class:** wrong.

**Cause.** The words for a change's edits lacked the new field.

**Fix** (the same model). It says "finalize the upgrade to rules version 4".

**Tests.** `TestHistorySaysThatAChangeFinalizedAnUpgrade`; `lab/cases/ops/history-omits-finalize`.
