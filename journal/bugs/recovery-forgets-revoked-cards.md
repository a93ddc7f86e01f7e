# recovery-forgets-revoked-cards

**Found by** a tester (a model), on real controllers. It is a near relative of [recovery-forgets-removed-keys](recovery-forgets-removed-keys.md), whose fix covers only operators', on-call and readers' keys.

**How it showed.** After a backup, a switch and an application got new keys. Both were then revoked, as after a theft, and `draft` refused their cards. The cluster was recovered from that backup, on the desk that had all the receipts.
Both stolen cards were now taken as new keys, with no objection. The switch's key brought a link up, and the application's saved a service. The draft had listed the change that adds those cards, with "Make it again afterwards".
It showed in 3 of 3 runs. In 2 of 2 controls, with a later backup, both cards were refused.

**Promise.** P171, P146: a revoked switch or application comes back only with a new key, and `draft` refuses its old card. The changelog says that a recovery "ends the keys that lost changes had ended". **Class:** hole. It takes a signed change with the old card.

**Cause.** For switches and applications `EndedBy` (`internal/state/plan/revoked.go`) lists only the key that the kept plan has. A key that a lost change gave, and another revoked or replaced, is in no list.
Nor do `switchTable.edit` and `editGrant` look at the keys that `revoke` buries. By reading, the same holds for a switch or application that was enrolled after the backup.

**Fix** (another model). `EndedBy` follows the key of each switch and application through the lost changes, in their order. No switch or application may take a buried key. The last key that a lost change gave, and none ended, can be added again.
No released plan has a buried key, so stored blocks give the same roots.

**Test.** `TestCardsThatCameAndWentInLostChangesAreRefused`, and `lab/cases/admitted/recovery-forgets-revoked-cards`.
