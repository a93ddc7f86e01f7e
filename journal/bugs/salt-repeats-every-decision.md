# Every round sent its changes again

**Found by** a model, reading the dispatcher after another had counted 97,000 decisions for 28,000 reports in an overload.

**How it showed.** Each home sent a switch the same change in every round until the view showed it made: about seven times at the national round trips, and without end in an overload.

**Class.** needless work.

**Cause.** The dispatcher skipped a change whose bytes it had lately sent. [The salt](decision-proof-confirms-tags.md) was added later, is part of those bytes, and differs at each version.

**Fix.** Changes are compared before they are salted. The pause also doubles with each repeat, up to 1.6 s.

**Test.** `TestAChangeThatEveryRoundRepeatsIsSentEverLessOften`.
