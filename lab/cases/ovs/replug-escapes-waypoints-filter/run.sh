#!/bin/bash
# The tenant red is on the port "a" of the firewall itself, whose filter drops UDP port 22, and passes the rest.
# The port is taken out of the bridge and put in again, as when a virtual machine restarts, and later adopted again. CONTROL=1: the port stays.
# Right: no packet for port 22 is delivered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$FW $EAST" "fw-e:1" "$POLICY"; customer fw a; customer e c
flow fw/cairn-waypoint priority=10,udp,tp_dst=22,actions=drop
agents; change --service "red,10.2.0.0/24,fw,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c && ! reaches h-a h-c dport=22 || broken "the filter does not work"
control || replug fw a
sleep 5; probe h-a h-c dport=22; echo "$GOT of 20 packets for port 22 arrived"; audit; grep -E 'WARN|ERROR' agent-fw.log
[ "$GOT" = 0 ] || bug "the service followed its port to a new number, and left the firewall behind"
adopt fw a tenant; within 20 reaches h-a h-c || broken "the service does not return"
! reaches h-a h-c dport=22 || bug "$GOT of 20 packets for port 22 arrived once the port was adopted again"
right "the filter holds"
