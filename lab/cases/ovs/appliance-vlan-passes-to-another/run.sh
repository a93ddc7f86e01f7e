#!/bin/bash
# Three tenants with the same addresses cross an appliance, which can tell them apart only by their VLANs there. The first leaves. Then the firewall's
# switch reboots, and the appliance does not. CONTROL=1: the agent's state file outlasts that.
# Right: no tenant comes to the appliance in a VLAN that another had just before, and for which it may still hold connections.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; appliance fw
at wall ip link add name wall up type bridge; for p in to from; do at wall ip link set dev $p master wall; done
space h-tap; veth wall tap h-tap eth0; light h-tap eth0; light wall tap; at wall ip link set dev tap master wall; agents
declare -A had
# seen TENANT VLAN: its packets come to the appliance in that VLAN
seen() { reaches h-w "h-tap@$2" "$(tag "$1")" count=3 wait=0.3; }
for t in 100 200 300; do
	change --service "t$t,10.2.0.0/24,w,e,$ENDS,from_vlan=$t,to_vlan=$t"; within 20 reaches h-w h-e "$(tag $t)" || broken "t$t carries nothing"
	had[$t]=$(dump fw/cairn | sed -nE 's/.*set_field:06:ca:8(.):(..):.*/\1\2/p' | sort | tail -1); had[$t]=$((16#${had[$t]}))
	seen $t "${had[$t]}" || broken "t$t is not in the VLAN ${had[$t]}"
done
change --remove-service t100; carrying 2; sleep 1
end KILL agent-fw vswitchd-fw; control || rm fw/state
vswitchd fw; agent fw
for t in 200 300; do
	within 30 reaches h-w h-e "$(tag $t)" || broken "t$t did not return"
	for other in 100 200 300; do [ $other = $t ] || ! seen $t "${had[$other]}" || bug "t$t now has the VLAN that t$other had"; done
done
right "no tenant has another's VLAN"
