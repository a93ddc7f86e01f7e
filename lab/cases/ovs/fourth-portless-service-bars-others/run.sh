#!/bin/bash
# The operators' service pay has no first port, and its way back ends at the port of w's host, whose VLAN 100 is a tenant's and whose untagged packets the operator hands over.
# An application puts four services with no first port at w, for prefixes that nobody else uses. CONTROL=1: it puts three.
# Right: pay goes on carrying the host's packets, or the write is refused.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --shared 0; host e 10.2.0.2; customer e out; agents
flow w in_port=host-twin,ip,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=west,region=east,prefix=172.16.0.0/16 \
	--service "pay,10.2.0.0/24,w,e,to_port=host,to_mac=$MAC" --service "pay-back,10.1.0.0/24,e,w,to_port=host,to_vlan=100,to_mac=$MAC"
within 20 reaches h-w h-e || broken "pay carries nothing"
control && n=3 || n=4
{ echo name,prefix,from,to,to_port,to_mac; for i in $(seq $n); do echo "s$i,172.16.$i.0/24,w,e,out,$MAC"; done; } > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key && carrying $((n + 2)) || ! control || broken "three services were refused"
sleep 5; probe h-w h-e; echo "$GOT of pay's 20 packets arrived"
ctl service status; ctl trace pay; ctl trace w 10.2.0.2 --in-port host; audit
[ "$GOT" = 20 ] || bug "an application's services for other prefixes stopped the operators' service, and audit exits with $AUDIT"
right "pay carries on"
