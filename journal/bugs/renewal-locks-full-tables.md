# After a renewal, a short cut stops a service for good at full tables

**Found by** a model, as a tester who wrote none of the code.

**How it shows.** All rules fit, and a firewall and an egress have room for no more. A reader's key is removed. One service's link is later cut for 15 s. When the link returns, that service stays down for want of room.

**Class.** lost packets.

**Cause.** At a full table no new chain fits beside its old one, so all stay stale. `work.expire` removes the rules of the service that is down, and each switch gives the room to a new chain that waits there. By reading, the two choose different ones, so no chain becomes whole and none is retired.

**Open.** A service that is down could take the room of chains that only renew.

**Test.** lab/cases/renewal/renewal-locks-full-tables.
