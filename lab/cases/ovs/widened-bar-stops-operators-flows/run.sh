#!/bin/bash
# The operators' service pay starts in a VLAN of w's host, whose untagged traffic leaves by the operator's own flow to an uplink. An application that is granted only
# private addresses puts four services with no first port at w. CONTROL=1: it puts three.
# Right: the host's packets for 198.51.100.7, which no service and no grant covers, still leave by the uplink.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --shared 0; host e 10.2.0.2; customer e out; own_port w uplink; agents
flow w priority=1,in_port=host-twin,ip,actions=output:uplink
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=west,region=east,prefix=10.64.0.0/10,prefix=100.64.0.0/10,prefix=172.16.0.0/12,prefix=192.168.0.0/16 \
	--service "$PAY,from_port=host,from_vlan=100,to_port=host,to_mac=$MAC"
within 20 reaches h-w h-e "$(tag 100)" || broken "pay carries nothing"
reaches h-w h-uplink dst=198.51.100.7 || broken "the uplink carries nothing"
prefixes=(10.64.1.0 172.16.1.0 192.168.1.0); control || prefixes+=(100.64.1.0)
{ echo name,prefix,from,to,to_port,to_mac; for p in "${prefixes[@]}"; do echo "s${p%%.*},$p/24,w,e,out,$MAC"; done; } > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken "the services were refused"
for p in "${prefixes[@]}"; do flow w "priority=2,ip,nw_dst=$p/24,actions=output:to-cairn"; done
carrying $((${#prefixes[@]} + 1)); sleep 3; reaches h-w h-out dst=10.64.1.2 || broken "the application's services carry nothing"
probe h-w h-uplink dst=198.51.100.7; echo "$GOT of 20 packets left by the uplink"
audit
[ "$GOT" = 20 ] || bug "an application's services for other prefixes cut another owner's host off from the operator's flows, and audit exits with $AUDIT"
right "the uplink carries on"
