#!/bin/bash
# The operator's flow at w sends its host's packets to m, on their way to the firewall, and m's flow offers all IP packets to Cairn. An application that has
# all of m puts a service from there to e, which no policy covers: first with no port, and then from the link's. CONTROL=1: it names a tenant's port both times.
# Right: none of those packets comes to e, tagged or not, until a grant names the hand-over.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1" "$POLICY middle,middle,none"; machine w 10.1.0.2; plug w host; host e 10.2.0.2; customer m in; agents
flow w priority=1,in_port=host,actions=output:m-twin; flow m priority=1,ip,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east; sleep 1
put() {
	printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.2.0.0/24,m,$1,e,host,$MAC" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key
}
put in && within 20 reaches h-in h-e || broken "a service from a tenant's port carries nothing"
for port in "" w; do
	! control || port=in
	put "$port"; sleep 3
	for tags in "" "$(tag 7)"; do
		! reaches h-w h-e $tags || bug "a service from the port '$port' took $GOT of 20 packets round the firewall"
	done
done
control || { change --grant shop,region=east,switch=m:hand-over; put ""; within 20 reaches h-w h-e || bug "a grant that names the hand-over does not open it"; }
right "no passing packet went round the firewall"
