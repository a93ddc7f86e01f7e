#!/bin/bash
# An application's service with no first port takes what the operator hands over at m, from the link to w, since its grant names the hand-over. The operators restate the grant without it.
# CONTROL=1: they restate it with it. Right: the packets still arrive, or the preview has named the service.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1" "$POLICY middle,middle,none"; own_host w 10.1.0.2; host e 10.2.0.2; agents
flow w priority=3,in_port=host,actions=output:m-twin; flow m in_port=w-twin,ip,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east,switch=m:hand-over; sleep 1
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.2.0.0/24,m,,e,host,$MAC" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken "the service was refused"
carried
change --grant "shop,region=middle,region=east$(! control || echo ,switch=m:hand-over,services=9)"; sed -n '4,/expires/p' change.log; sleep 3; send h-w; ctl service status
[ "$DELIVERED" = 20 ] || grep -q shop/short change.log || bug "the change stops all of the service's packets, and its preview does not name it"
right "the preview tells of the harm"
