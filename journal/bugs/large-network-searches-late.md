# large-network-searches-late

**Found by** the second reader (a model), which ran the fault tests with every switch made thrifty. They all have under 1,024 switches, so none had run that code.

**How it shows.** In a network of 120,000 switches, one that reaches none of its three homes needs 7 s to find another controller, where a small network's needs under 1 s. Relaying by neighbours starts later too.
That takes a fault of the network, or more controllers than may fail.

**Cause.** It cannot tell that from an outage, in which all would shake hands with four more controllers. So it tries those only at each eighth retry: see [quiet-crowds](../quiet-crowds.md).

**Open.** A neighbour that is served knows that it is no outage, and its offer of a way could start the search. That was not built. At first all networks of over 1,024 switches had this, and now those of 50,000.

**Test.** `TestASwitchOfALargeNetworkWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter is expected to fail.
