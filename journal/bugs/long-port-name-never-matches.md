# long-port-name-never-matches

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A service to a port with a name of over 15 bytes carried nothing. Under the first 15 bytes it worked, and later delivered to another customer's port.

**Cause.** The agent knew a port only by the name that OpenFlow shows.

**Fix.** A port that shows 15 bytes is left out until the database has given its whole name, which takes up to a second. A plan that has a cut name must be put right.

**Test.** `TestAPortIsKnownByItsWholeName` in agent/ovs, and the case `use/long-port-name-never-matches`.
