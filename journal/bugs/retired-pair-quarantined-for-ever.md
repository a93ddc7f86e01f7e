# retired-pair-quarantined-for-ever

**Found by** the tester of the plan and the operator's tools (a model).

**How it showed.** Two linked switches were removed from the plan in one change. Their link stayed quarantined, and its alert fired for ever.

**Cause.** `Unplanned` was tested before `Revoked`, and neither end could report any more. A revocation judged only planned links again.

**Fix.** A link with two revoked ends is `Revoked`. One with a live end is still quarantined, since that end can report it. A revocation judges every port of the switch. No root covers a link's status, but the saved list of links has a new format number.

**Test.** `TestALinkBetweenRevokedSwitchesIsNotQuarantined` in internal/state/view.

**Cost.** The first start after the upgrade works out all links afresh.
