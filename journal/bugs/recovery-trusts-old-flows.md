# recovery-trusts-old-flows

**Found by** the tester of the operator's tools (a model), on real bridges.

**How it showed.** A fibre was cut after the nightly backup, and a service moved to another path. Then every disk was lost, and the installed rules went on carrying it.
After the recovery, the service's first switch was given the new trust file before the others. Its traffic was turned into the backup's path, and every packet was lost
until the others followed. `trace` said "fresh" and "delivered", and `audit` was clean with nothing unfollowed. With the cut before the backup, no packet was lost.

When the order keeps one controller, the switches find it by themselves, but some do so 15 s after others, as each dials one more controller every 5 s. In two such runs
a lost change of policy had moved the path, and all packets were lost for over 4 s and for 13 s, also with a clean `audit`. A third, with the cut, lost none.

**Cause.** The view keeps the backup's flows and links for a switch until it has booted again and surveyed. The rounds take those flows for reported rules. So the true path
looks broken at its second switch, and the backup's looks ready. `trace` and `audit` doubt only switches that are silent or revoked.

**Test.** `TestARecoveryTurnsNoTrafficIntoTheBackupsRules` in internal/controller/forwarding. It does not cover `trace` and `audit`.

**Open.**
