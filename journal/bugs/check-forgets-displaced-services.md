# The check of a file forgot displaced services

**Fixed.** Found by a second reader (a model), by comparing the check with the view's rules.

**How it showed.** `service apply --dry-run` passed a row at the port and VLAN of another application's displaced service, which the controllers refuse.
And `service apply` refused an owner who put its displaced service again, with another prefix, at a port that the operators now share. The controllers accept that.

**Cause.** A displaced service gives up its prefix and keeps its ports. The [check](dry-run-misses-other-applications.md) read only the services that are not displaced.

**Fix.** It reads them all, and leaves the displaced ones out only when it compares prefixes. `trace` and `audit` had a second copy of that read, which went.

**Test.** `TestACheckKnowsThatADisplacedServiceKeepsItsPorts`. Three of its four rows fail without the fix.
