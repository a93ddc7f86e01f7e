#!/bin/bash
# w's ingress filter drops Telnet, and stops its host from spoofing. The host's port is taken out and put in again, and its flows are added again, as the
# manual says. Later ovs-vswitchd restarts, and the filter is put back one flow at a time, with the one that passes packets last. CONTROL=1: the port stays.
# Right: no spoofed packet arrives meanwhile, and with the whole filter back another port's packets arrive again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; customer w other; agents
common() { flow w 'table=250,priority=30,tcp,tp_dst=23,actions=drop'; }
own() { flow w 'table=250,priority=10,in_port=host,actions=drop' 'table=250,priority=20,in_port=host,ip,nw_src=10.1.0.0/24,actions=goto_table:251'; }
common; own; carried; sleep 2
control || { vsctl w del-port br0 host; plug w host; sleep 1; own; }
carried; sleep 2
reaches h-other h-e && ! reaches h-w h-e src=10.9.9.9 || broken "the filter does not work"
end KILL vswitchd-w; vswitchd w; common
within 30 shows 'nw_dst=10.2.0.0/24.*push_mpls' dump w table=0 || broken "the rule did not return"; laid; sleep 2
probe h-w h-e src=10.9.9.9; spoofed=$GOT; echo "with one flow of three back, $spoofed of 20 spoofed packets arrived"
own; carried; within 10 reaches h-other h-e; probe h-other h-e; echo "with all three back, $GOT of another port's 20 packets arrived"
[ "$spoofed" = 0 ] || bug "a part of the filter counted as whole, and let $spoofed spoofed packets in"
[ "$GOT" = 20 ] || bug "the whole filter counts as lost"
right "only the whole filter counts as whole"
