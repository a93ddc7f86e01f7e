#!/bin/bash
# The firewall's filter tracks connections, and passes the service's packets. CONTROL=1: it keeps no state.
# Right: audit exits with 0, as the network is sound.
. "$(dirname "$0")/../lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts
control || flow fw/cairn-waypoint "priority=10,ip,actions=ct(commit,$ZONE,table=1)" table=1,actions=in_port
agents; carried; reported w fw e; audit
[ "$AUDIT" != 3 ] || bug "audit cannot follow a sound filter"
[ "$AUDIT" = 0 ] || broken "audit finds a fault"
right "audit passes"
