# A twin stayed live when its link was cut

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The operator's fast-failover group never failed over.

**Cause.** A patch port always has a carrier.

**Fix.** While a port is down, the agent gives its twin a BFD session that nobody answers: [the list of settings](../carrying-settings.md).

**Test.** `lab/cases/traffic/twin-hides-dead-link`, and `TestATwinIsLiveWhileItsPortIs`.

**Cost.** That takes a running agent, and a write to the database at each change of such a port's carrier.
