#!/bin/bash
# The tenants red and blue have the same addresses, and a service each way through the firewall. Its stateful filter has its ct actions inside a clone,
# or in a group's bucket, and names no zone, or it learns a flow for the answers.
# Red opens a connection, and blue's eastern host sends the same answer. CONTROL=1: each ct has the tenant's zone.
# Right: blue's packet is not passed, and with the tenant's zone in a clone red's own answers arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY east,west,firewall"; hosts; agents
tenant() { change --service "$1,10.2.0.0/24,w,e,from_vlan=$2,to_vlan=$2,$ENDS" --service "$1-back,10.1.0.0/24,e,w,from_vlan=$2,to_vlan=$2,$ENDS"; }
tenant red 100; tenant blue 200
back=(src=10.2.0.2 dst=10.1.0.2) server=10000
for v in 100 200; do within 20 reaches h-w h-e@$v "$(tag $v)" && within 20 reaches h-e h-w@$v "$(tag $v)" "${back[@]}" || broken "a service carries nothing"; done
calls() { reaches h-w "h-e@$1" "$(tag "$1")" dport=$server count=5; }
answers() { reaches h-e "h-w@$1" "$(tag "$1")" "${back[@]}" sport=$server count=5 wait=1; }
# try NAME ACTIONS_FROM_WEST ACTIONS_FROM_EAST
try() {
	server=$((server + 1))
	printf '%s\n' "udp,nw_src=10.1.0.0/24,actions=$2,in_port" "udp,nw_src=10.2.0.0/24,actions=$3" table=2,ct_state=+trk+est,actions=in_port table=4,reg0=1,actions=in_port |
		ofctl fw/cairn-waypoint replace-flows --bundle - || broken "no filter with $1"
	sleep 2; ! answers 200 || broken "the filter passes an answer to nothing"
	within 3 calls 100 && answers 100 && red=works || red=fails; echo "$1: red's own connection $red"
	! answers 200 || mixed+=" $1"
}
try "a clone with the tenant's zone" "clone(ct(commit,$ZONE))" "clone(ct($ZONE,table=2))"
[ $red = works ] || bug "a filter with the tenant's zone passes nothing"
control && zone=$ZONE || zone=zone=0
try clone "clone(ct(commit,$zone))" "clone(ct($zone,table=2))"
for bucket in "1,bucket=ct(commit,$zone)" "2,bucket=ct($zone,table=2)"; do ofctl fw/cairn-waypoint add-group "type=all,group_id=$bucket" || broken "no group"; done
try group group:1 group:2
control || try learn "learn(table=3,eth_type=0x800,nw_proto=17,udp_src=udp_dst,load:1->reg0)" "resubmit(,3),resubmit(,4)"
[ -z "$mixed" ] || bug "red's connection opened the firewall for blue, by:$mixed"
right "red's connection opens nothing for blue"
