# One controller's word raised a ticket about the cluster

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** `CairnRelayedSwitches` fired for one false metric, and did not name its source.

**Cause.** The rule took the maximum of all.

**Fix.** It is now a ticket for each controller, which it names. A count would hide true cases, as a relayed switch may reach only one.

**Test.** `deploy/alerts_test.yml`, and `lab/cases/routers/one-liar-raises-relayed-ticket`.
