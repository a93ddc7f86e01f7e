#!/bin/bash
# w has an ingress filter against spoofing, for the port "a". The operator saves it with dump-flows. The port is taken out of the bridge and put in again, so it has
# a new number, and carries nothing. The operator then adds the saved flows again, and later adopts the port again.
# CONTROL=1: they are not added again. EARLY=1: they are added while the port is away, as by a periodic job.
# Right: the port stays shut, or is filtered. No spoofed packet is delivered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a --filtered; customer e c
flow w/cairn-ingress "priority=20,$(from_port w a),ip,nw_src=10.1.0.0/24,actions=in_port" "priority=10,$(from_port w a),actions=drop" priority=0,actions=in_port
own() { ofctl w/cairn-ingress dump-flows --no-stats | sed "/cookie=0xca12000000000000,/d; s/reset_counts //" | sort; }
own > saved
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
spoofs() { reaches h-a h-c src=10.66.0.1; }
within 20 reaches h-a h-c && ! spoofs || broken "the filter does not work"
reload() { control || ofctl w/cairn-ingress add-flows --bundle saved || broken "the flows were refused"; }
vsctl w del-port a; [ -z "$EARLY" ] || { sleep 1; reload; sleep 1; }; vsctl w add-port cairn a
[ -n "$EARLY" ] || { sleep 4; ! spoofs || bug "the port is open and unfiltered"; reload; }
sleep 4; own | cmp -s - saved || broken "the filter has changed"
! spoofs || bug "$GOT of 20 spoofed packets arrived after the reload"
adopt w a tenant --filtered; within 20 reaches h-a h-c || broken "the service does not return"
! spoofs || bug "$GOT of 20 spoofed packets arrived once the port was adopted again"
right "no spoofed packet was delivered"
