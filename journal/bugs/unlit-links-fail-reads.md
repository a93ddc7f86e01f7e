# unlit-links-fail-reads

**Found by** the tester of routes (a model), in a drill of the reference network with 100 more trunks, which go down as it starts.

**How it showed.** With no fault, 207 to 2,755 of about 45,000 route reads failed, and the rest had a p99 of over 4 s.

**Cause.** A log of each build showed it. The searches did set off new landmarks and labels within a second, but those still had all 100 trunks in
them. A build copies the era's least weights, and an era lasts 64 versions. After two such builds the slow searches counted as usual, 170,000 of work
against 10,000, and the bounds were kept. The same mistake had been mended once, but only for searches that find no route ([audit.md](../audit.md)).

**Fix.** Every build that searches set off begins a new era (`metric.rebuild`). The special case for splits is gone. In two runs of the drill no read
failed, and the reads' p99 was 922 and 990 ms, on a busy machine. The bounds are still useless from the cut until the first build ends.

**Test.** `TestSearchesSoonCostNoMoreThanIfLostTrunksHadNeverBeenUp` counts the work of 2,000 searches: 46.5 million before and 7.7 after, where 3.0
is ideal and a build costs 3.7.

**Cost, and what was tried.** A link that is down for a moment just as a build starts is left out of it, and needs a repair when it returns. Before,
that was so only if it had been down since the era began. I also guessed that losses spread over several builds would again make slow searches usual,
and tried letting the usual work only double from build to build. It saved at most a quarter in six schedules, and none was stuck without it, so it
was dropped.
