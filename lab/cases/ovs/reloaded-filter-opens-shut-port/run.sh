#!/bin/bash
# w has the manual's ingress filter against spoofing, for the port "a". The operator saves table 250 with dump-flows, which prints ports' numbers.
# The port is taken out of the bridge and put in again, so it has a new number, and is shut. The operator then adds the saved flows again, which leaves the table's flows
# as they were. CONTROL=1: they are not added again. EARLY=1: they are added while the port is away, as by a periodic job.
# Right: the port stays shut, or is filtered. No spoofed packet is delivered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer e c
flow w 'table=250,priority=20,in_port=a,ip,nw_src=10.1.0.0/24,actions=goto_table:251' 'table=250,priority=10,in_port=a,actions=drop'
own() { ofctl w dump-flows --no-stats table=250,cookie=0/-1 | sed "s/reset_counts //" | sort; }
own > saved
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
spoofs() { reaches h-a h-c src=10.66.0.1; }
within 20 reaches h-a h-c && ! spoofs || broken "the filter does not work"
reload() { control || ofctl w add-flows --bundle saved || broken "the flows were refused"; }
vsctl w del-port br0 a; [ -z "$EARLY" ] || { sleep 1; reload; sleep 1; }; vsctl w add-port br0 a
[ -n "$EARLY" ] || { sleep 4; ! spoofs || broken "the port was not shut"; reload; }
sleep 4; own | cmp -s - saved || broken "the filter has changed"
spoofs; echo "$GOT of 20 spoofed packets arrived"; dump w table=250; audit
[ "$GOT" = 0 ] || bug "the port is open and unfiltered, though its flows still match its old number"
right "no spoofed packet was delivered"
