# catch-up-waits-after-outage

Seed 7,101,601 found it at b2d6f942, and was the only failure of 3,000.

**How it showed.** A controller was cut off while it was catching up, and was needed for the quorum as soon as it returned. Nothing was saved for over 500 ms.

**Cause.** It had asked every peer for pieces 40 ms before the network healed. Those requests were lost, and held their places until their timeout.

**Fix.** When a peer's lag falls from four heartbeats or more straight to none, its unanswered requests are given up. In that seed the controller then asks 200 ms sooner.

**Test.** `TestRequestsThatWereLostInAnOutageAreRepeatedAsItEnds` in internal/replica/catchup.
