#!/bin/bash
# The tenant red is on the port "a" of the firewall itself. Table 1 drops what comes by that port for UDP port 22, and passes the rest.
# The port is taken out of the bridge and put in again, as when a virtual machine restarts. CONTROL=1: the port stays.
# Right: no packet for port 22 is delivered, as with the same flow in table 250.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$FW $EAST" "fw-e:1" "$POLICY"; customer fw a; customer e c
flow fw 'table=1,priority=10,reg13=1,in_port=a,udp,tp_dst=22,actions=drop'
agents; change --service "red,10.2.0.0/24,fw,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c && ! reaches h-a h-c dport=22 || broken "the filter does not work"
control || { vsctl fw del-port br0 a; vsctl fw add-port br0 a; }
sleep 5; probe h-a h-c dport=22; echo "$GOT of 20 packets for port 22 arrived"; audit; grep -E 'WARN|ERROR' agent-fw.log
[ "$GOT" = 0 ] || bug "the service followed its port to a new number, and left the firewall's flows for that port behind"
right "the filter holds"
