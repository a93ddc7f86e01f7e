# avoided-link-goes-untold

**Found by** the model that wrote [dangling-names](../dangling-names.md).

**How it showed.** The operators took away a link that an application's service avoided. Only their preview said so.

**Cause.** A service's status told only of its rules.

**Fix.** Its `why` names each such link or duct, whatever its state.

**Test.** `TestAnApplicationIsToldOfAnAvoidedLinkThatHasGone`.
