#!/bin/bash
# An application's service with no ports goes from m to x, in m's own region. It is given the last switch e, into whose region a stricter policy leads,
# while e's tables are full. CONTROL=1: no policy leads into e's region.
# Right: the old path stays until the new one is ready.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
control && policy=east,west,firewall || policy=$POLICY
network "$WEST m,middle,core x,middle,edge $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1 m-x:1" "$policy middle,middle,none"; own_host x 10.2.0.2; own_port m in; agents
flow m in_port=in,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east,switch=m:hand-over; sleep 1
put() {
	printf '%s\n' name,prefix,from,to "short,10.2.0.0/24,m,$1" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the service was refused"; }
}
put x; within 20 reaches h-in h-x || broken "the service carries nothing"
sleep 4; fill e; put e; sleep 5; probe h-in h-x; ctl service status
[ "$GOT" -gt 0 ] || bug "the old path is gone, and the new one is not ready"
right "the old path carries $GOT of 20 packets"
