# overload-may-feed-itself

**Found by** the model that played a [long national storm](../national-marathon.md).

**How it shows.** That storm collapsed after 13 minutes. Its harness may have been at fault, and the collapse has not been reproduced.

**Cause.** A switch slows its retries only while answers get through. In an overload that loses those too, each goes on at its full rate.

**Fix.** After 3 s in which nobody answers, a switch sends no reports, only probes. Those cost no submission, copy or receipt. At the first answer it sends all to its homes, so nobody has to call it back. See [back-offs](../back-offs.md).

**Left.** The probes go on at the old rate, so a silent overload still gets as many datagrams. The national storm was not played again.

**Test.** `TestASwitchThatHearsNothingSendsEverLess` in internal/switches/reporter. It counts the reports, and does not show the collapse.
