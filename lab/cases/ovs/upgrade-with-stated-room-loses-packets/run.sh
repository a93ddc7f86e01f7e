#!/bin/bash
# needs: cores=2 seconds=90
# Five switches run the last release, with six services, and no room in table 0. The controllers are upgraded and finalized, and then each switch is moved.
# CONTROL=1: the tables have no limit. RELEASED=FOLDER has the released programs.
# Right: no packet is lost before the first move. During the moves none misses the firewall's filter, and after them every service carries again.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST m,middle,core $FW fw2,west,firewall $EAST" "w-m:1 m-fw:1 fw-e:1 w-fw2:3 fw2-e:3 m-e:1" "$POLICY middle,middle,none"
for f in fw fw2; do flow $f 'table=1,priority=5,reg13=1,udp,tp_dst=666,actions=drop'; done
own_host w 10.1.0.2; own_host e 10.2.0.2; customer w a; customer e b; customer m in; own_port m own; customer e c; customer w t; customer e u; agents
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east --service pay,10.2.0.0/24,w,e \
 --service "main,10.5.0.0/24,w,e,from_port=a,to_port=b,to_mac=$MAC,diverse_from=spare" --service "spare,10.6.0.0/24,w,e,from_port=a,to_port=b,to_mac=$MAC,diverse_from=main" \
 --service "red,10.2.0.0/24,w,e,from_port=t,from_vlan=100,to_port=u,to_vlan=310,to_mac=$MAC"
sleep 1
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.9.0.0/24,m,,e,c,$MAC" "loc,10.8.0.0/24,m,in,e,c,$MAC" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken refused
all_carry() {
	arrives && reaches h-a h-b dst=10.5.0.2 && reaches h-a h-b dst=10.6.0.2 && reaches h-t h-u@310 "$(tag 100)" &&
		reaches h-own h-c dst=10.9.0.2 && reaches h-in h-c dst=10.8.0.2
}
carrying 6; sleep 5; all_carry || broken "the released programs do not carry"
control || for s in $SWITCHES; do limit $s 0; done
stream 20 200 1500; sleep 1; new_controllers
change --grant shop,region=middle,region=east,switch=m:hand-over # Finalizing asks for this.
finalize; alive stream || unjudged "the stream ended too soon"
counted; [ "$LOST" = 0 ] || bug "the upgrade of the controllers loses $LOST packets"

forbidden() { until [ -e moved ]; do probe "$@" dport=666 count=100 wait=0.1; echo "$GOT" >> passed; done; }
forbidden h-w h-e & PID[own]=$!
forbidden h-t h-u "$(tag 100)" & PID[red]=$!
for s in e fw2 m w fw; do move $s; sleep 2; done
# What the moves leave to the operator. The old flows have made room.
for f in fw fw2; do flow $f/cairn-waypoint priority=5,udp,tp_dst=666,actions=drop; pass_all $f; done
deliver e; flow w priority=60024,ip,nw_dst=10.2.0.0/24,actions=output:to-cairn; flow m priority=60024,ip,nw_dst=10.9.0.0/24,actions=output:to-cairn
within 20 all_carry || { ctl service status; bug "a service has not returned"; }
touch moved; wait "${PID[own]}" "${PID[red]}"; unset 'PID[own]' 'PID[red]'
! grep -v '^0$' passed || bug "packets missed the firewall's filter during the moves"
right "no packet is lost before the moves, none leaks in them, and all services return"
