#!/bin/bash
# The operator's bridge switches with the action NORMAL. A customer's port is an access port of VLAN 7, as is that customer's server.
# The operator's own office is untagged. To sell lines in other VLANs of the customer's port, it is adopted with "--shared 0", which keeps its untagged traffic.
# Right: docs/installing/open-vswitch.md: the twin stands in for the port, "so your flows go on working". The customer still reaches its server, and
# nothing else. Or the command refuses, or says that the port's settings are lost.
# Instead: with no word, the customer's untagged frames are flooded to the office and not to its server, and the office's frames go out to the customer.
# Cause: agent/internal/layout/mend.go, mendPatches and edit.newPort, make the twin a new row of the table Port, which is a trunk of all VLANs.
# The columns tag, trunks, vlan_mode and cvlans stay on the row that edit.takeOver has moved to Cairn's bridge, where they do nothing, and "protected" is lost too.
# By reading, a link's twin loses its "trunks" in the same way, also in "cairn-agent move", after which the manual says to "do nothing".
# CONTROL=1: the twin is given the tag by hand.
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")
. "$CHECKOUT/lab/cases/use/lib.sh"
network "w,west,edge e,east,edge" "w-e:1"; agents
attach() { space "h-$1"; veth w "$1" "h-$1" eth0; light "h-$1" eth0; plug w "$@"; }
attach customer tag=7; attach server tag=7; attach office trunks=0
flow w priority=0,actions=normal
look() {
	OUT=$(frames h-customer 10.9.0.2 h-server h-office | cut -d ' ' -f 1,2); IN=$(frames h-office 10.9.0.2 h-customer | cut -d ' ' -f 1,2)
	echo "$1, the customer's frames go to: $OUT; of the office's, the customer gets: $IN"
	[[ $OUT = 'h-server 10' && $IN = nowhere ]]
}
sleep 1; look before || broken "the VLANs do not keep them apart"
admin w port adopt customer --role tenant --shared 0 > told.txt 2>&1 || { control && broken "not adopted"; right "the port is refused: $(cat told.txt)"; }
! control || vsctl w set Port customer-twin tag=7
sleep 2; look after && right "the customer stays in its VLAN"
bug "the twin has put the customer into the operator's untagged LAN"
