# A recovery forgets a stolen key that the backup never had

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** After the last backup a switch got a second key, and then a third, since the second was stolen. Every disk was lost, and the desk had both receipts. The order revoked the switch.
`--add` of the stolen key's card then ended that revocation, with no objection. The draft advises this step: it lists that lost change, with "Make it again afterwards".
It showed in 3 of 3 runs. In 2 of 2 controls the backup had the second key, and its card was refused.

**Promise.** docs/reference/recovery.md: "An order lists the keys that a lost change removed, revoked or replaced", and the switch "is revoked until you give it a new key".

**Class.** security. It is a relative of recovery-revives-removed-key.

**Cause.** `EndedBy` (state/plan/revoked.go) lists only the key that the kept plan has for a switch or an application. It does not follow the keys that the lost changes gave.

**Fix and test.** Those of [recovery-forgets-revoked-cards](recovery-forgets-revoked-cards.md).
