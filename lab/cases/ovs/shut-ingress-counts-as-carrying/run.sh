#!/bin/bash
# w has an ingress filter for the port "a". Its ovs-vswitchd restarts, so the filter is lost, and every packet that was to be filtered is dropped.
# REPLUG=1: the port is taken out and put in again instead. CONTROL=1: w has no ingress filter.
# Right: `service status` and the packets agree, or the status at least names the filter.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a $(control || echo --filtered); customer e c
control || flow w/cairn-ingress priority=20,ip,nw_src=10.1.0.0/24,actions=in_port priority=10,actions=drop
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c || broken "the service carries nothing"
if [ -n "$REPLUG" ]; then replug w a; else end KILL vswitchd-w; vswitchd w; fi
sleep 12; probe h-a h-c; echo "$GOT of 20 packets arrived"; ctl service status | tee status; audit
[ "$GOT" -gt 0 ] || grep -qiE 'down 1|filter' status || bug "the bridge drops all of red's packets, and red counts as carrying traffic"
right "the status and the packets agree"
