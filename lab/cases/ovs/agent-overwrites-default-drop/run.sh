#!/bin/bash
# A firewall that carries a service gets its first filter from a file. The file empties table 1, and adds up to three flows for delivery
# and the manual's two flows. It is a race, so it is tried up to 25 times, each on a firewall that passes everything.
# CONTROL=1: the file does not empty the table. Right: the operator's default drop stays, and no UDP packet arrives.
. "$(dirname "$0")/../lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
for try in $(seq 25); do
	{
		control || echo 'delete table=1'
		for i in $(seq $((try % 4))); do echo "add table=1,priority=5,reg13=0,ip,nw_dst=10.9.$i.0/24,actions=LOCAL"; done
		echo 'add table=1,priority=0,reg13=1,actions=drop'
		echo 'add table=1,priority=10,reg13=1,tcp,tp_dst=443,actions=goto_table:251'
	} > filter.txt
	ofctl fw add-flows filter.txt || broken "the filter was refused"
	sleep 0.5
	if [ $try = 25 ] || ! shows 'actions=drop' dump fw table=1; then break; fi
	ofctl fw del-flows table=1; sleep 1.1; vsctl fw remove Bridge br0 external_ids cairn-had-filter
	pass_all fw
done
sleep 5; dump fw table=1; send h-w; audit
[ "$DELIVERED" = 0 ] || bug "at try $try the agent put its pass in the place of the operator's drop, and 5 s later $DELIVERED of 20 forbidden packets arrive"
right "the default drop stood each time"
