# wider-mtu-taken-on-trust

**Found by** the model that fixed [narrow-circuit-unseen](narrow-circuit-unseen.md), as a limit of that fix.

**How it showed.** A circuit of 1,504 bytes carried a service for some seconds after its ports were raised to 1,508. That made my (a model's) first case of [circuit-of-1504-unusable](circuit-of-1504-unusable.md) pass.

**Cause.** `width.proved` does not say which size was proved.

**Fix.** The proof holds the probe's size. After a rise the far end is asked for probes with every frame, so a narrow circuit loses its gate after six keep-alives.

**Test.** `TestAWiderMTUNeedsANewProof`.
