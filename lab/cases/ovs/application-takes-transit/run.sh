#!/bin/bash
# The operator's flow at w sends its host's packets to m, on their way to the firewall. An application that has all of m puts a service from
# there to e, which no policy covers: first with no port, and then from the link's. CONTROL=1: it names the port of m's own host both times.
# Right: none of those packets comes to e, tagged or not.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1" "$POLICY middle,middle,none"; hosts; customer m in; agents
flow w priority=1,in_port=host,actions=output:m
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east; sleep 1
for port in "" w; do
	! control || port=in
	printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.2.0.0/24,m,$port,e,host,$MAC" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken "the service was refused"
	if [ "$port" = w ]; then sleep 3; else within 20 reaches h-in h-e || broken "the service carries nothing"; fi
	for tags in "" "$(tag 7)"; do
		! reaches h-w h-e $tags || bug "a service from the port '$port' took $GOT of 20 packets round the firewall"
	done
done
control || { change --grant shop,region=east,switch=m:w; within 20 reaches h-w h-e || bug "a grant that names the port does not open it"; }
right "no passing packet went round the firewall"
