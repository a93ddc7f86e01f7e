#!/bin/bash
# The operator's flow at w sends its host's packets to e. An application has a service with no first port there, to which e's operator hands only the port "in".
# Six times, e's ovs-vswitchd stands still for half a second, while the application puts two other services and removes that one. It is put again later.
# CONTROL=1: it is not removed. Right: none of w's packets comes to e's host.
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST $FW $EAST" "w-fw:5 fw-e:5 w-e:1" "$POLICY"; machine w 10.1.0.2; plug w host; host e 10.2.0.2; own_port e in; customer e other; agents
flow w priority=1,in_port=host,actions=output:e-twin; flow e priority=1,in_port=in,actions=output:to-cairn priority=1,in_port=w-twin,actions=drop
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=east,switch=e:hand-over; sleep 1
app() { "$BIN/cairnctl" --config shop/client.toml service "$@" --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the write was refused"; }; }
put() { printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "$1,$2,e,$3,e,host,$MAC" > shop.csv; app put shop.csv; }
leaked=0
for i in {1..6}; do
	put short 10.2.0.0/24; within 20 reaches h-in h-e || broken "the service carries nothing"
	! reaches h-w h-e count=5 wait=0.2 || bug "the service takes what nobody has handed over"
	stream 2.5 1000 2> /dev/null; sleep 0.5
	kill -STOP "${PID[vswitchd-e]}"
	put a 10.3.$i.0/24 other; sleep 0.1; put b 10.4.$i.0/24 other; sleep 0.1; control || app remove short; sleep 0.2
	kill -CONT "${PID[vswitchd-e]}"
	counted > /dev/null; echo "$((SENT - LOST)) of w's $SENT packets came to e's host"; leaked=$((leaked + SENT - LOST))
done
shows 'n_packets=[0-9]{4}' ofctl e dump-flows in_port=w-twin || broken "w's packets did not come to e"
[ $leaked = 0 ] || bug "$leaked packets went round the firewall as the service was removed"
right "no passing packet went round the firewall"
