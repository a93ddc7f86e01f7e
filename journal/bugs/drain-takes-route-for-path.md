# drain-takes-route-for-path

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A drain passed with no word of a service whose ingress had no agent, and whose packets went on crossing the drained switch.

**Cause.** The guard asked whether the service's cheapest route met the drain. So did its check for absent switches.

**Fix** (a model). Both ask the controllers whose paths cross what is drained. Routes stand in only before rules 4, when no path is reported.

**Test.** `TestADrainGoesByThePathOfAServiceThatCannotBeMoved`, and the case.

**Cost.** One more read for each drained link, and only while some service may be unable to move.
