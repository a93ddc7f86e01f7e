# survivor-feigns-fork

**Found by** a tester, on real controllers with one mock. The builder of the exchange between epochs found the reverse. Both are models.

**How it showed.** One survivor gave an ordinary certificate as proof of a fork, and the draft refused a lossless order. In reverse, seven controllers had halted for a fork of the epoch before, and the draft said that nothing was lost.

**Cause.** The draft verified one certificate of the two, and only under the newest roster.

**Fix.** It verifies both under their own epoch's roster, and wants them to conflict. If a retired key has signed either, more survivors must hold the proof than may lie.

**Test.** `TestADraftHeedsATrueForkOfAnyEpochAndNoFeignedOne`, and the case of this name.
