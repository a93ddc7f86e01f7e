#!/bin/bash
# Promise (docs/using/filters.md#tracking-connections): "A packet may pass four `ct` actions with `table` at one switch, in both filters together."
# A trunk port at the firewall has an untagged IP service, and another in VLAN 7. Each filter has two such actions. Packets have one tag at most.
# Right: both services carry, as they do with 17bc9f12.
# Instead: every packet in VLAN 7 is dropped, and the status counts the service as carrying. So an upgrade stops it, and so does another tenant's new untagged service.
# Cause: on a port with both kinds of traffic, Port.admitFlows in internal/switches/pipeline/edge.go has the datapath read a tagged frame twice more, before the pass for
# its hash. With four for `ct` that makes seven, and ovs-vswitchd allows six: "Max recirculation depth exceeded".
# CONTROL=1: the other service is in VLAN 8.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
NO_FILTER=1 network "w,west,firewall $EAST" "w-e:1" "$POLICY"
customer w a --filtered; customer e c; customer e d
for b in w/cairn-ingress w/cairn-waypoint; do
	flow $b "ip,actions=ct($ZONE,table=1)" "table=1,ip,actions=ct($ZONE,table=2)" "table=2,ip,actions=ct(commit,$ZONE),in_port"
done
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,from_vlan=7,to_port=c,to_mac=$MAC"
within 30 reaches h-a h-c "$(tag 7)" || broken "red carries nothing"
vlan= tags=tags=; ! control || vlan=,from_vlan=8 tags=$(tag 8)
change --service "blue,10.2.0.0/24,w,e,from_port=a$vlan,to_port=d,to_mac=$MAC"
within 30 reaches h-a h-d "$tags" || broken "blue carries nothing"
sleep 2; ctl service status
within 5 reaches h-a h-c "$(tag 7)" || bug "beside an untagged service, no tagged packet passes four ct actions"
right "both services carry"
