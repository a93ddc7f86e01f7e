#!/bin/bash
# Five bridges run the release, with six services. Each table 0 has just the room that the changelog asks for. The controllers are upgraded, and then each agent.
# CONTROL=1: the tables have no limit. RELEASED=FOLDER has the released programs. Right: no packet is lost.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
NEW=$BIN; BIN=$RELEASED
NO_FILTER=1 network "$WEST m,middle,core $FW fw2,west,firewall $EAST" "w-m:1 m-fw:1 fw-e:1 w-fw2:3 fw2-e:3 m-e:1" "$POLICY middle,middle,none"
for f in fw fw2; do flow $f 'table=1,priority=5,reg13=1,udp,tp_dst=666,actions=drop'; done
hosts; customer w a; customer e b; customer m in; customer e c; customer w t; customer e u; agents
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east --service pay,10.2.0.0/24,w,e \
 --service "main,10.5.0.0/24,w,e,from_port=a,to_port=b,to_mac=$MAC,diverse_from=spare" --service "spare,10.6.0.0/24,w,e,from_port=a,to_port=b,to_mac=$MAC,diverse_from=main" \
 --service "red,10.2.0.0/24,w,e,from_port=t,from_vlan=100,to_port=u,to_vlan=310,to_mac=$MAC"
sleep 1
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.9.0.0/24,m,,e,c,$MAC" "loc,10.8.0.0/24,m,in,e,c,$MAC" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken refused
flow w priority=1,ip,in_port=host,nw_dst=10.9.0.0/24,actions=output:m
carrying 6; sleep 5
pass_all fw; pass_all fw2
control || for room in w:13 m:14 fw:10 fw2:10 e:13; do # Four, three for each link, and one for each tenant's prefix.
	s=${room%:*}; vsctl $s -- --id=@t create Flow_Table "flow_limit=$(($(dump $s table=0 | wc -l) + ${room#*:}))" overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t > /dev/null
done
end TERM c{1..7}; BIN=$NEW; controllers c{1..7}; sleep 6
stream 32 200 1500; sleep 1
for s in e fw2 m w fw; do end TERM agent-$s; agent $s; sleep 6; done
counted; grep -c 'error type 5, code 1' agent-*.log
[ "$LOST" = 0 ] || bug "the upgrade loses $LOST packets"
right "no packet is lost"
