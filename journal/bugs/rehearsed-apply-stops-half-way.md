# rehearsed-apply-stops-half-way

**Found by** a model, as a tester who wrote none of the code, on the real programs. 17bc9f12 has it too. **Area:** applications.

**How it showed.** `service apply --prune` moved 800 customers to new VLANs. It passed its dry run and its rehearsal, removed all 800, and was then refused:
"the application's writes of this second overlap too many services to search". From 320 to 576 customers had no service. Each further run saves some more.
It needs prefixes that cover many of the application's own services, and another owner at that switch.

**Cause.** `Rehearsal.Try` applies the writes a second apart, so each has all of `stepsPerSecond`. `send` has up to eight in flight, which share one second's steps, and gives up at the first refusal.
If one write alone needs more steps, the file is refused on every run, though the message says to try again later.

**Open.** Have the rehearsal count each write's steps. Cut writes so that each fits, and send one with long searches only a second after the last, or again after `TooManyOverlaps`.

**Test.** The case `saved/rehearsed-apply-stops-half-way`.
