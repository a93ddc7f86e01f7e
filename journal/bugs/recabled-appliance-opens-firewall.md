# recabled-appliance-opens-firewall

**Found by** the seeded trial in `lab/ovs/storm`, before any release.

**How it showed.** An appliance's ports were released, and adopted again. In between, 11 packets that it would have dropped passed in 0.4 s.

**Cause.** "Has an appliance" was read off the adopted ports. With none, the waypoint's filter judged alone, and that passed all, as it had stood behind the appliance.

**Fix.** The record says that there is an appliance, until `port release --no-appliance`. Meanwhile a missing port shuts the waypoint.

**Test.** `TestOnRealBridges/an_appliance_that_is_lost_is_not_skipped`.
