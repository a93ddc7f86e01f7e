#!/bin/bash
# Tenants with the same addresses cross a firewall that has an appliance and the manual's stateful filter. Red keeps a connection open, and blue's eastern host, which
# nobody has called, keeps sending the same answer. Both ports of the appliance are taken out of the bridge and adopted again, for up to a minute.
# CONTROL=1: only one is. Right: none of blue's packets arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY east,west,firewall"; hosts; agents; appliance fw --filtered
at wall ip link add name wall up type bridge || broken "no Linux bridge"
for p in to from; do at wall ip link set dev $p master wall; done
flow fw/cairn-waypoint "priority=5,ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" \
	"priority=5,ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=2)" table=2,ct_state=+trk+est,actions=in_port
for v in $(seq 100 10 600); do
	ends=from_port=host,from_vlan=$v,to_port=host,to_vlan=$v,to_mac=$MAC services+=" --service t$v,10.2.0.0/24,w,e,$ends --service t$v-back,10.1.0.0/24,e,w,$ends"
done
change $services; carrying 102; back="src=10.2.0.2 dst=10.1.0.2"
within 20 reaches h-w h-e "$(tag 100)" && reaches h-e h-w "$(tag 100)" $back || broken "red's connection fails"
! reaches h-e h-w "$(tag 200)" $back || broken "the filter passes an answer to nothing"
control && ports=to || ports="to from"
back() { if [ "$1" = to ]; then adopt fw to to-appliance; else adopt fw from from-appliance --filtered; fi; }
replugs() { until [ -e enough ]; do vsctl fw $(printf -- '-- del-port %s ' $ports); sleep 0.$((RANDOM % 3))$((RANDOM % 10)); for p in $ports; do back $p; done; sleep 0.7; done; }
replugs & PID[replugs]=$!
for ((began = SECONDS; SECONDS < began + 60;)); do
	probe h-w h-e "$(tag 100)" count=250 wait=0 & PID[red]=$!
	probe h-e h-w@200 "$(tag 200)" $back count=250 wait=0.1; wait "${PID[red]}"; unset 'PID[red]'
	[ "$GOT" = 0 ] || bug "after $((SECONDS - began)) s, red's connection opened the firewall for $GOT of blue's packets"
done
alive replugs || broken "the ports were not adopted again"
touch enough; wait "${PID[replugs]}"; unset 'PID[replugs]'
within 20 reaches h-w h-e "$(tag 100)" && reaches h-e h-w "$(tag 100)" $back || broken "red's connection does not return"
right "none of blue's packets arrived"
