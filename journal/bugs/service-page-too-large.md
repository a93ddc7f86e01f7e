# A page of services was larger than a client takes

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** 9,000 services each avoided 64 switches with long names. `service list` always failed, on a page of 36 MB.

**Cause.** Pages were cut by count alone. So was the list of the worst services.

**Fix.** Both stop at 4 MB, which gRPC's clients take too.

**Test.** `TestAnswersAreBoundedInBytes` in `internal/query/census`, and `lab/cases/clients/service-page-too-large`.
