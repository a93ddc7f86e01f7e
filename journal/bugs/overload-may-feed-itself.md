# overload-may-feed-itself

**Found by** the model that played a [long national storm](../national-marathon.md).

**How it shows.** That storm collapsed after 13 minutes. Its harness may have been at fault, and the collapse has not been reproduced.

**Cause.** A switch slows its retries only while answers get through. In an overload that loses those too, each goes on at its full rate.

**Open.** To back off in silence would make switches late after every outage, unless controllers called them back. That was not built.

**Test.** `TestASwitchThatHearsNothingSendsEverLess` in internal/switches/reporter is expected to fail. It shows the rate, and not the collapse.
