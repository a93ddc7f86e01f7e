#!/bin/bash
# While w's agent is paused, the operator allows in-band control on its own bridge and on Cairn's, and sets a manager. A tenant that has the manager's
# address then sends ARP requests. CONTROL=1: in-band control is left as the agent set it. Right: another customer gets none of the tenant's frames.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; customer w blue; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
at w ip link set lo up; at w ip address add 10.1.0.2/24 dev lo
kill -STOP "${PID[agent-w]}"
control || for b in br0 cairn; do vsctl w set Bridge $b other_config:disable-in-band=false; done
vsctl w set-manager tcp:10.1.0.2:6640; sleep 2
control || shows NORMAL appctl w bridge/dump-flows cairn || broken "the bridge has no flows of in-band control"
frames() { at h-blue ip -j -s link show eth0 | jq '.[0].stats64.rx.packets'; }
before=$(frames); at h-w bash -c 'echo > /dev/udp/10.1.0.9/9'; sleep 3
[ "$(frames)" = "$before" ] || bug "$(($(frames) - before)) of the tenant's frames came to another customer"
right "none came to another customer"
