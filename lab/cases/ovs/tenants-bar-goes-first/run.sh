#!/bin/bash
# The operators' tenant red is on the port t of e. An application has a service with no first port there, which takes all from the operator's bridge to the application's host.
# Six times, ovs-vswitchd stands still for half a second, while the application puts two other services and removes that one. It is put again later.
# CONTROL=1: it is not removed. Right: none of red's packets comes to the application's host.
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host e 10.2.0.2; own_port e in; customer e side; customer e t; customer w far; agents
flow e ip,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=east --service "red,10.7.0.0/24,e,w,from_port=t,to_port=far,to_mac=$MAC"; carrying 1
app() { "$BIN/cairnctl" --config shop/client.toml service "$@" --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the write was refused"; }; }
put() { printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "$1,$2,e,$3,e,host,$MAC" > shop.csv; app put shop.csv; }
leaked=0
for i in {1..6}; do
	put short 10.2.0.0/24; within 20 reaches h-in h-e || broken "the service carries nothing"
	! reaches h-t h-e count=5 wait=0.2 || bug "the service takes red's packets"
	python3 "$STREAM" "$W/ns" h-t h-e 2.5 1000 > stream.out 2> /dev/null & PID[stream]=$!; sleep 0.5
	kill -STOP "${PID[vswitchd-e]}"
	put a 10.3.$i.0/24 side; sleep 0.1; put b 10.4.$i.0/24 side; sleep 0.1; control || app remove short; sleep 0.2
	kill -CONT "${PID[vswitchd-e]}"
	counted > /dev/null; echo "$((SENT - LOST)) of red's $SENT packets came to the application's host"; leaked=$((leaked + SENT - LOST))
done
[ $leaked = 0 ] || bug "$leaked packets reached another owner as its service was removed"
right "no packet reached another owner"
