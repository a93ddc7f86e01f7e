# Frequent calls of Reconcile keep unused rules at other switches

A model tester of the clients and agents found this, as a relative of `reconciles-starve-survey`.

The driver of a service's first switch takes 1.5 s to list its flows, and calls `Reconcile` every second. The calls are certified. The service then moves off a middle switch, whose unused rule is still there 20 s later. The service still moves when costs change.

It showed in 2 of 2 runs, in one of which all three drivers did so. The control, with a call every 4 s, passed.

It breaks the promise that unused rules go after 3 s and the switches' acknowledgements. Its class is promise.

`Machine.answerBarrier` gives no acknowledgement while `listing.busy` holds. If calls come faster than listings end, that is always.

**Fix.** A barrier waits for the listings that were wanted when it came, and for no later one.

**With source routes** no barrier is left, since a rule goes once the view shows that the ingress has turned from it.

**Test.** `lab/cases/agents/reconciles-starve-barriers`, whose service now moves between two firewalls.
