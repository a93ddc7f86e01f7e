# overload-may-feed-itself

**Found by** the model that played a [long national storm](../national-marathon.md).

**How it shows.** That storm collapsed after 13 minutes. Its harness may have been at fault, and the collapse has not been reproduced.

**Cause.** A switch slows its retries only while answers get through. In an overload that loses those too, each goes on at its full rate.

**Half fixed.** After 3 s in which nobody answers, seven retries of eight are only probes. At first all were, and a tester saw that a switch which can send but not hear would then lose its link-downs.
Probes cost no submission, copy or receipt. At the first answer it sends all to its homes, so nobody has to call it back. See [back-offs](../back-offs.md).

**Open.** The probes go on at the old rate, so a silent overload still gets as many datagrams. The national storm was not played again.

The test's bound of 40 messages a minute leaves gaps of 1.5 s. A switch that is to be heard within a second of a long cut's end needs over 60, so the two cannot both hold.

**Test.** `TestASwitchThatHearsNothingSendsEverLess` in internal/switches/reporter. It bounds the reports, is expected to fail for the probes, and does not show the collapse.

**Since [quiet-crowds](../quiet-crowds.md)** a collapse has been reproduced in the simulator and fixed: `TestTwiceTheHighestRateLosesNothingAndKeepsNineTenthsOfIt`. The test of the probes is still expected to fail, and has to while `TestAReportIsSavedWithinASecondOfTheEndOfALongCut` holds.
