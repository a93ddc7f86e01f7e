#!/bin/bash
# For 70 s the prefix of the tenant's service red is changed from a /24 to a /25 and back, while ovs-vswitchd of its first switch keeps stalling
# for 0.1 to 0.4 s. Red sends to an address that is in both. The service rest takes that from the operator's bridge, and wide a wider prefix from red's port, to another customer at x.
# CONTROL=1: the prefix goes through 22 lengths in turn, so no change undoes the one before. Right: none of red's packets comes to x.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST x,east,edge" "w-e:1 w-x:1"; hosts; host x 10.2.0.2; own_port w in; flow w ip,actions=output:to-cairn; agents
red() { echo "red,$(python3 -c "import ipaddress; print(ipaddress.ip_network('10.2.0.2/$1', False))"),w,e,from_port=host,to_port=host,to_mac=$MAC"; }
rows=(); for length in $(control && seq 9 30 || echo 24 25); do rows+=("$(red "$length")"); done
change --service "${rows[0]}" --service "rest,10.2.0.0/24,w,x,to_port=host,to_mac=$MAC" --service "wide,10.0.0.0/8,w,x,$ENDS"; carrying 3
carried; reaches h-in h-x && reaches h-w h-x dst=10.200.0.2 || broken "the other services carry nothing"
python3 "$LIB/stream.py" "$W/ns" h-w h-x 70 500 > stream.out 2> /dev/null & PID[stream]=$!
while :; do
	kill -STOP "${PID[vswitchd-w]}"; sleep 0.$((RANDOM % 30 + 10)); kill -CONT "${PID[vswitchd-w]}"; sleep 0.0$((RANDOM % 9 + 1))
done & PID[staller]=$!
n=0
while alive stream; do n=$((n + 1)); change --service "${rows[n % ${#rows[@]}]}"; done
read -r sent lost _ < stream.out || broken "no stream was sent"
[ "$sent" = "$lost" ] || bug "in $n changes, $((sent - lost)) of red's $sent packets were delivered to another customer"
right "in $n changes, no packet of red left by another service"
