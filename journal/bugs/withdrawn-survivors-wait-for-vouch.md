# withdrawn-survivors-wait-for-vouch

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** An order was withdrawn with five controllers running and no reboot. Nothing committed for 40 s.

**Cause.** Lifting a seal raised the disk's vote counter past the watermark. That looked like votes cast elsewhere, so each survivor waited for five peers.

**Fix.** The folder names the watermark that it last voted under. If that is the present one, a higher counter is no doubt.

**Test.** `TestACounterThatACommandHasRaisedNeedsNoMorePeers` in internal/replica; `lab/cases/ops/withdrawn-survivors-wait-for-vouch`.
