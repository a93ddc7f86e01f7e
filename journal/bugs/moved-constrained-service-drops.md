# moved-constrained-service-drops

**Found by** the model that wrote [heir-searches-without-bound](heir-searches-without-bound.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A service with a constraint got another last switch, and dropped for two rounds, though its old path met the constraint.

**Cause.** `heirOf` lets no service with constraints keep a path.

**Fix.** The old path stays if the heir's constraints allow it.

**Test.** `TestAConstrainedServiceThatGetsAnotherLastSwitchDropsNothing`.
