# service-watch-hides-removed-mirror

**Found by** a tester (a model), on the real programs, as a relative of [watch-hides-removed-key](watch-hides-removed-key.md). **Area:** ops.

**How it showed.** `service watch --mirror` said "stale" once when the mirror's own key was removed, and went on waiting. `watch` ended with the cause. **Class:** a lasting refusal shown as "stale".

**Cause.** A watch of services is a series of lists, and such a mirror still answers those from its last version.

**Fix** (the same model). After a stale list from a mirror, the client begins a watch there, and ends if that is denied.

**Left.** A single read of that mirror is still only tagged stale. Its `/readyz` and its log give the cause.

**Tests.** `TestWhatFollowsTheControllersSaysThatItsKeyIsRemoved`; `lab/cases/ops/service-watch-hides-removed-mirror`.
