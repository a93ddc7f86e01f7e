# rehearsed-apply-stops-half-way

**Found by** a model, as a tester who wrote none of the code, on the real programs. 17bc9f12 has it too. **Area:** applications.

**How it showed.** `service apply --prune` moved 800 customers to new VLANs. It passed its dry run and its rehearsal, removed all 800, and was then refused:
"the application's writes of this second overlap too many services to search". From 320 to 576 customers had no service. Each further run saves some more.
It needs prefixes that cover many of the application's own services, and another owner at that switch.

**Cause.** `Rehearsal.Try` applies the writes a second apart, so each has all of `stepsPerSecond`. `send` has up to eight in flight, which share one second's steps, and gives up at the first refusal.
If one write alone needs more steps, the file is refused on every run, though the message says to try again later.

**Fix** (another model). The rehearsal marks each write whose searches are long. Such a write has nothing in flight beside it, and is sent again a second later if it finds the ration used up.
To sleep by the local clock alone was rejected, as the ration goes by block time and another holder of the key can spend it.
A write that by itself needs more than a second's steps is still refused on every run, but by the rehearsal, before anything is sent.

**Test.** `TestARunWaitsForTheRationOfSearches` in internal/cli/provision, and the case `saved/rehearsed-apply-stops-half-way`.

**Cost.** Such a run takes up to a second for each write, and leaves refused writes in the history.
