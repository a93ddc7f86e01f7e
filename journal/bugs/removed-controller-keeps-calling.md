# removed-controller-keeps-calling

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** In a record check of nine controllers, a recovery removed four that still ran. Each logged "not a member", and then called every member for as long as it ran.
A plain replacement does the same: six members refused 931 to 1,110 calls in 10 s, in five runs, and none once the old controller was stopped.
Each call is a whole TLS handshake, and is counted and logged as a stranger's bad input. The manual does say to stop the old controller, but a site that returns after a recovery starts its own.

No promise was shown to break, and one removed controller cost the members no CPU that could be measured on busy cores.
With four, on three saturated cores, the nine were not all fresh once in two minutes. That run had no control. **Class:** minor.

**Cause.** `Mesh.SetRoster` dials the members of a roster that lacks the controller itself. `Mesh.connect` tries again 50 ms after any failure, also after the answer that the peer does not know the caller.

**Fix.** A controller whose own roster lacks it waits a second after that answer. A member that a peer has yet to hear of still calls again at once.

**Test.** `TestARemovedControllerCallsSeldom`, and `lab/cases/outages/removed-controller-keeps-calling`.
