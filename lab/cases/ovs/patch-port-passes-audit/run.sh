#!/bin/bash
# The agents only report. A flow of w sends the packets for e's host to a patch port. That leads to a second bridge of the same daemon, a learning
# switch, which is cabled to e. So they never come to the firewall. CONTROL=1: the flow sends them through fw.
# Right: audit does not exit with 0 while packets go round the firewall.
. "$(dirname "$0")/../lib.sh"
UNADOPTED="w fw e"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts
veth w side e side; light w side; plug e side
vsctl w add-br br1 -- set Bridge br1 datapath_type=netdev -- add-port br1 side \
	-- add-port br1 to-br0 -- set Interface to-br0 type=patch options:peer=to-br1 -- add-port br0 to-br1 -- set Interface to-br1 type=patch options:peer=to-br0
flow w "ip,nw_dst=10.2.0.0/24,actions=output:$(control && echo fw || echo to-br1)"
flow fw ip,nw_dst=10.2.0.0/24,actions=output:e; flow e ip,nw_dst=10.2.0.0/24,actions=output:host
agents --report-only; within 20 arrives || broken "no packet arrives"
reported w fw e; sleep 3; send h-w; ctl trace w 10.2.0.2 | tail -1; audit
[ "$BYPASSED" = 0 ] || [ "$AUDIT" != 0 ] || bug "packets go round the firewall by a patch port, and audit exits with 0"
right "audit and the packets agree"
