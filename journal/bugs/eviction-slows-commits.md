# eviction-slows-commits

**Found by** a tester (a model): an eviction under load gave 1 to 2 s of commits at 400 to 900 ms.

**Cause.** Counters and profiles of the reference storm, with c4 evicted, showed two kinds of needless work in the agents. In the lab they share the controllers' cores.

- A former home is kept for up to 30 s, so that its connection can serve until the new home's is made. When that connection ended it was dialled again, although a new one would have been closed at once.
  The removed controller's address got 7,000 dials a second, and still 2,000 after 7 s.
- All 12,000 switches hear of the change within a second. Each read the roster five times, and checked its proof twice, which took half of the switches' CPU in that second.

**Fix.** A former home is dropped with its connection. A switch knows the roster that it has by its bytes, and checks a change once.

**Result.** The dials to c4 fell from over 28,000 to 3, and the CPU for the change from 2.5 to 1.3 s in the profiles. The worst second's p99 was 654 ms with the first fix and 513 ms with both; the worst 5 s had 645 ms before, 522 and 495 ms.
Those are single runs on a busy machine, with the simulated switches up to 230 ms late, so they do not show that the promise holds.

**The rest.** Homes were picked by their place in the site's list. So when c8 replaced c4, 274 of 600 switches left a home that stayed, and each move was a handshake.
They are now picked by the highest hash of the switch's key and the controller's number, and a switch has keys for all controllers before it needs them. So only the new controller has handshakes to make.
It still takes 102 of the 600 from the other controller of its site, which takes as many of c4's. No hash of the present roster alone can avoid that: it would have to know whose place c8 took.

**Tests.** `TestAChangeOfRosterIsNotReadAgainForEachHome` and `TestReplacingAControllerMovesNoSwitchBetweenThoseThatStay` in `reporter`, and "one is evicted" in lab/sim's `TestDelivery`, which holds every change to 500 ms.
