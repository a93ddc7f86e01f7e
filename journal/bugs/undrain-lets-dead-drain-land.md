# undrain-lets-dead-drain-land

**Found by** a model, by reading [every command](../commands-that-stand.md), at 17bc9f12. **Area:** operators.

**How it showed.** No case was played. In a test, an `undrain` found nothing to end and succeeded, and a drain that had been signed before it was then taken.

**Cause.** It reported success from a read, and left the plan's next turn open.

**Fix.** It commits an empty change.

**Test.** `TestADrainThatIsOnItsWayCannotFollowAnUndrain` in internal/cli/operate.

**Cost.** One commit, and a change in the plan's history.
