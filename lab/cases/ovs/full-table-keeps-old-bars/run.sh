#!/bin/bash
# An application has a service with no first port at m, whose tables are then limited to the flows that they have. The
# application gives the service another prefix, which needs as many flows as before. CONTROL=1: the tables have no limit.
# Right: the service carries again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1" "$POLICY middle,middle,none" op,10.9.0.0/24,m,e; hosts; own_port m in; agents
flow m in_port=in,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east,switch=m:hand-over; sleep 1
put() {
	printf '%s\n' name,prefix,from,to "short,$1,m,e" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the service was refused"; }
}
put 10.200.0.0/24; carrying 2; sleep 3
control || fill m
put 10.2.0.0/24; within 30 reaches h-in h-e; probe h-in h-e; dump m/cairn table=2; ctl service status
[ "$GOT" -gt 0 ] || bug "the service carries nothing after 30 s, though its flows would fit in the place of the old"
right "the service carries"
