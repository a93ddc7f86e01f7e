# recovery-revives-removed-key

**Found by** a tester (a model), on real controllers.

**How it showed.** A stolen reader's key was removed after the nightly backup. After a recovery from that backup it read again, though the desk had the removal's receipt.

**Cause.** A draft only listed the lost change.

**Fix.** The order's terms list the keys that lost changes ended, and `Plan.Recover` ends them. Carrying whole changes was weighed and not built: each follows a plan that may be lost itself, and the terms go to every switch.
A list that can only take rights away gives a drafter nothing. The cost is that a switch whose key was merely replaced is revoked until the change is made again.

**What is left.** The plan's last reader stays, and so do replaced keys if over 1,024 were ended. Without a receipt nothing is known of the change.

**Test.** `TestKeysThatLostChangesEndedStayEnded`, and the case of this name.
