#!/bin/bash
# Promise (docs/installing/open-vswitch.md): the effect of the port commands "outlasts a reboot", and (docs/using/filters.md) a filtered port's
# packets enter a service only if the ingress filter passes them.
# The service red starts at the port a of w. The operator turns the filter on for that port, and sees that it drops the tenant's packets.
# Two seconds later w loses its power. It boots, and the operator's filter is loaded again.
# Right: the filter drops those packets still.
# Instead: the port is unfiltered again, and 20 of 20 packets arrive, for good. Nothing says so.
# Cause: Switch.change in agent/internal/layout/switch.go sends no "commit" with "durable", so ovsdb-server does not sync its file, and the command
# succeeds while its change is in the page cache alone. Linux writes that after about 30 s. The database is the only record of the setting.
# CONTROL=1: w's disk is synced before the cut.
. "$(dirname "$0")/../../ovs/lib.sh" || exit 2; . "$LIB/probe.sh"; . "$LIB/../power/lib.sh"
disk w; network "$WEST $EAST" "w-e:1"; customer w a; customer e b; agents
change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=b,to_mac=$MAC"
within 30 reaches h-a h-b || broken "the service carries nothing"
filter() { flow w/cairn-ingress udp,tp_dst=443,actions=in_port; }
filter; sync -f w
admin w port adopt a --role tenant --filtered || broken "the filter was not turned on"
within 20 reaches h-a h-b dport=443 && not reaches h-a h-b || broken "the filter does not work"
sleep 2; control && sync -f w
power_cut w; power_on w; filter
within 40 reaches h-a h-b dport=443 || broken "the service did not return"
admin w port list; ctl service status; probe h-a h-b
[ "$GOT" = 0 ] || bug "after a power cut the port has lost the filter that 'port adopt' had confirmed, and $GOT of 20 forbidden packets arrive"
right "the port is still filtered"
