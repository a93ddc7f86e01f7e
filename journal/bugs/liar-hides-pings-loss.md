# One liar hid every loss of a ping

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A link was cut 4 s into a ping of 60 probes, which ended with no loss.

**Cause.** The nonces counted up from a random one. So a controller had the later probes sent early, and kept their signed results.

**Fix.** Each nonce is drawn afresh, but for the three bits that choose a parallel link.

**Test.** `TestProbesTakeParallelLinksInTurnAndShareNothingElse`, and `lab/cases/answers/liar-hides-pings-loss`.
