# write-receipt-before-five-disks

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A power cut took six controllers, and the seventh still gave an application a receipt. Three returned, and none had the write.

**Cause.** A stale controller shows all that its own disk has. `Write` looked for the receipt before it asked whether it was fresh, and the client took the first certificate that verified.

**Fix.** A stale controller settles no write. The client holds each receipt until its version passes [the one test of "saved"](../one-test-of-saved.md), since a liar can hand out a true certificate early. `provision.py` waits until a saved version has taken its number.

**Test.** `TestACertificateAloneIsNoReceipt` and `TestARecoveryDoesNotConfirmAWriteThatItGaveUp` in client, and `TestAStaleControllerGivesNoReceipt` in internal/query/api.
