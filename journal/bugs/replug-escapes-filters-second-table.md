# replug-escapes-filters-second-table

**Found by** a model tester of the agents and bridges.

**How it showed.** A stateful ingress filter sent packets from table 250 through `ct` to table 5. That dropped new connections from red's port to UDP port 23, and passed the rest. Red's port was taken out and put in again. Its service came back, and 20 of 20 forbidden packets arrived.
It showed in 3 of 3 runs. With the port left in, none arrived in 2 of 2 controls.

**Promise.** A filter may use tables 2 to 249 and `ct`, and a port that comes back with another number "is shut until you add its flows again, or delete the old ones" (`docs/using/filters.md`).

**Class.** hole. It takes only plain use, and is a relative of `replugged-tenant-escapes-ingress-filter`.

**Cause.** `session.noteForFilter` in `agent/ovs/filter.go` gives `noteIngress` only the flows of table 250. So `movedPorts` knows of no port that a later table of the filter matches. The digest leaves those tables out too.

**Fix.** The agent follows `goto_table`, `resubmit` and `ct` from table 250, and watches the ports of every table that they lead to. It does not follow a group or `clone`. The digest still covers table 250 alone: a miss in a later table drops.

**Test.** The case `ovs/replug-escapes-filters-second-table`, and `TestAPortIsShutForEveryTableThatTheFilterLeadsTo`.
