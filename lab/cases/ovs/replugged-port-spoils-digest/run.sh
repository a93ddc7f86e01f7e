#!/bin/bash
# w's ingress filter drops Telnet, and stops its host from spoofing. The host's port is taken out, put in and adopted again, and the flows against spoofing are added again.
# Later ovs-vswitchd restarts, and the filter is put back one flow at a time, with those that pass packets last. CONTROL=1: the port stays.
# Right: no spoofed packet arrives meanwhile, and with the whole filter back another port's packets arrive again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; customer w other --filtered; agents
change --service "$PAY,$ENDS" --service "more,10.2.0.0/24,w,e,from_port=other,to_port=host,to_mac=$MAC"
common() { flow w/cairn-ingress priority=30,tcp,tp_dst=23,actions=drop; }
own() { flow w/cairn-ingress "priority=10,$(from_port w host),actions=drop" "priority=20,$(from_port w host),ip,nw_src=10.1.0.0/24,actions=in_port" priority=0,actions=in_port; }
common; own; carried; sleep 2
control || { replug w host; adopt w host tenant --filtered; sleep 1; own; }
carried; sleep 2
reaches h-other h-e && ! reaches h-w h-e src=10.9.9.9 || broken "the filter does not work"
end KILL vswitchd-w; vswitchd w; common
within 30 shows 'encap\(nsh' dump w/cairn || broken "the rules did not return"; agents; sleep 2
probe h-w h-e src=10.9.9.9; spoofed=$GOT; echo "with one flow of four back, $spoofed of 20 spoofed packets arrived"
own; carried; within 10 reaches h-other h-e; probe h-other h-e; echo "with all four back, $GOT of another port's 20 packets arrived"
[ "$spoofed" = 0 ] || bug "a part of the filter counted as whole, and let $spoofed spoofed packets in"
[ "$GOT" = 20 ] || bug "the whole filter counts as lost"
right "only the whole filter counts as whole"
