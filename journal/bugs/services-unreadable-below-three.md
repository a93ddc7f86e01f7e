# Services could not be read from fewer than three controllers

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** With two controllers in reach, `route` answered stale, while `service list` and `service status` failed.

**Cause.** Only routes fell back on proved records when too few could sign an answer.

**Fix.** `Client.derived` makes that choice for every answer that follows from a view. For services it loads the whole view with proofs, and runs the controllers' own census on it.

**Test.** `TestOneControllerShowsHowTheServicesStand` in `client`, and `lab/cases/clients/services-unreadable-below-three`.
