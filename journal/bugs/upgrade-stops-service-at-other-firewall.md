# The upgrade stops a service that went by another firewall

**Found by:** a model, as a tester who wrote none of the code.

**How it showed.** Under 17bc9f12 a tenant had two services of 60M in one direction and one of 10M in the other. The two went through different firewalls, for
want of room. The filters kept no state, so all was well. The controllers were upgraded one at a time. Both services were then put on one firewall's links, which had
120M of 100M. One was stopped 30 s later, before any finalizing, and stayed down. The manual gives no warning.

**Cause.** As in [new-reverse-stops-old-service](new-reverse-stops-old-service.md): `work.following` takes the earlier release's placement for the result of a failure.

**Fix.** The same: a working follower stays where it is. Its status does not say that it is parted.

**Test:** `lab/cases/placement/upgrade-stops-service-at-other-firewall`.
