#!/bin/bash
# An application's service with no first port has one bar for each of m's links. Table 252 of m is then limited to the flows that it has. The
# application gives the service another prefix, which needs as many bars as before. CONTROL=1: the table has no limit.
# Right: the service carries again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1" "$POLICY middle,middle,none" op,10.9.0.0/24,m,e; hosts; customer m in; agents
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east; sleep 1
put() {
	printf '%s\n' name,prefix,from,to "short,$1,m,e" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the service was refused"; }
}
put 10.200.0.0/24; carrying 2; sleep 3; dump m table=252 | grep 'nw_dst'
control || vsctl m -- --id=@t create Flow_Table "flow_limit=$(dump m table=252 | wc -l)" overflow_policy=refuse -- set Bridge br0 flow_tables=252=@t > /dev/null
put 10.2.0.0/24; within 30 reaches h-in h-e; probe h-in h-e; dump m table=252 | grep 'nw_dst'; ctl service status
[ "$GOT" -gt 0 ] || bug "the service carries nothing after 30 s, though its bars would fit in the place of the old"
right "the service carries"
