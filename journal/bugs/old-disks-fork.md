# old-disks-fork

**Found by** a reviewer of the stated limits (a model), on seven real controllers with no liar.

**How it showed.** dc3 was down, and a firewall policy was certified. dc1 then restarted on volume snapshots, while dc2 was paused and dc3 returned. The five went on from the old version, and a linearizable
route missed the firewall. dc2 stayed "catching up" and blamed the rest. An agent whose receipt was lost called its own key stolen.

**Cause.** A start voted after four answers, and took a peer on an old disk for one that remembers. Nobody else was asked, and nothing compared two certificates.

**Fix** (a model). A watermark outside the folder, five answers without one, witnesses, and a halt on a fork: see [old-disks.md](../old-disks.md). A switch's stream only grows in one log, so
one that goes back is now `ErrLostReceipt`, and never a theft.

**Cost.** A rebooted controller waits while two peers are down, until an operator vouches for it. Two tests that cut the power beside f dead peers now vouch, and
`TestRestartAtEachStepOfALeaderChange` plays the same steps with a kill and no word.

**Tests.** `TestOldDisksDoNotVouchForEachOther` and the rest of lab/sim/olddisks_test.go; internal/controller/olddisks_test.go;
`TestALostReceiptIsKeptAsProofAndIsNoTheft` in the reporter; `spec/run restart`. Taking out the fifth answer fails four of them, the watermark three, and the comparison of certificates two.
