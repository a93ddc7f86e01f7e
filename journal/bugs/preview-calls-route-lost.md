# A preview says "no route" where there is one

**Found by** a tester (a model) that drained a link under a service with `max_cost`.

**How it showed.** The preview counted no lost route, and listed "a to c: no route". The route only moved; the service lost its path.

**Cause.** Routes and services' paths shared one table of the worst change between two ends.

**Fix.** Each has its own. A service's path is listed, with its name, where it differs from the route. `plan apply` had the same fault, and objected that a change would "leave no route" when it would only stop a service. `TestApplyReadsTheFencesForAFirstService` expected those words, and now expects the service's name.

**Tests.** `lab/cases/use/preview-calls-route-lost` and `TestAServiceThatStopsDoesNotHideTheRouteThatStays`.
