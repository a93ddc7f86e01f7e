#!/bin/bash
# The service pay has no last port. The operator's flow at e outputs its packets to a customer's router, but does not set their destination MAC address, so that is still
# the broadcast address. CONTROL=1: the flow sets it.
# Right: the packets come to the host behind the router, or else audit does not exit with 0, as for a service with no to_mac.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; own_host w 10.1.0.2; own_host e 10.9.0.2
space h-far; veth h-e lan h-far eth0; light h-e lan; light h-far eth0
at h-e ip address add 10.2.0.1/24 dev lan && at h-e ip neigh add 10.2.0.2 lladdr $MAC dev lan && at h-e sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward' || broken "no router"
flow e "in_port=to-cairn,ip,nw_dst=10.2.0.0/24,actions=$(! control || echo "set_field:$MAC->eth_dst,")output:host"
agents; carrying 1; within 20 reaches h-w h-e || broken "the service carries nothing"
reported w e; probe h-w h-e,h-far; echo "${GOT[0]} of 20 frames came to the router's port, and ${GOT[1]} to the host behind it"; ctl trace pay | tail -1; audit
[ "${GOT[1]}" -gt 0 ] || [ "$AUDIT" != 0 ] || bug "trace says delivered and audit exits with 0, but the frames are broadcasts, and the router forwards none"
right "audit and the packets agree"
