#!/bin/bash
# The tenant on w's port host has a service for 0.0.0.0/0, and the operator's own flow sends all other traffic to an uplink. The operator's OpenFlow
# controller sends packets through the tables. Then the agent dies, and a port that no service names is added to their bridge.
# CONTROL=1: the service is for 10.2.0.0/24. Right: the packets of both leave by the uplink.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; own_port w uplink; agents
flow w priority=1,ip,actions=output:uplink
control && prefix=10.2.0.0/24 || prefix=0.0.0.0/0
change --service "pay,$prefix,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried; sleep 2
at h-uplink ip link set dev eth0 address $MAC
received() { at h-uplink awk '/^Ip: [0-9]/ { print $4 }' /proc/net/snmp; }
before=$(received) packet=06000000000206000000000308004500001c0000000040118e95c0000201c63364072328232800080000
for i in {1..20}; do ofctl w packet-out "in_port=controller packet=$packet actions=table" || broken "no packet was sent"; done
sleep 1; injected=$(($(received) - before))
end KILL agent-w; own_port w guest; probe h-guest h-uplink dst=198.51.100.7
[ "$injected $GOT" = "20 20" ] || bug "the operator's flow got $injected of the controller's 20 packets, and $GOT of the new port's 20"
right "the operator's flow takes them"
