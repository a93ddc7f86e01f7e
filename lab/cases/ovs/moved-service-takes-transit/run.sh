#!/bin/bash
# The operator's flows send the packets of w's host through m, on their way to the firewall. An application has a service with no ports from m to e, and
# is handed only what comes by another port of m. It then gives the service the last switch x, in m's own region: five times there and back, and
# once more while x's tables are full. CONTROL=1: x is in e's region. Right: none of w's packets comes to e.
. "$(dirname "$0")/../stream.sh"; . "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
control && region=east || region=middle
TWINS=1 network "$WEST m,middle,core x,$region,edge $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1 m-x:1" "$POLICY middle,middle,none"
own_host w 10.1.0.2; own_host e 10.2.0.2; own_port m in; own_port m onward; agents
flow w priority=3,in_port=host,actions=output:m-twin
flow m in_port=w-twin,ip,actions=output:onward in_port=in,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east,switch=m:hand-over; sleep 1
put() {
	printf '%s\n' name,prefix,from,to "short,10.2.0.0/24,m,$1" > shop.csv
	"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key > put.log 2>&1 || { cat put.log; broken "the service was refused"; }
}
home() { put e; within 20 reaches h-in h-e || broken "the service carries nothing"; }
home; reaches h-w h-onward || broken "w's packets do not pass m"
! reaches h-w h-e || bug "the service takes packets that were not handed over"
stream 16 500
for i in 1 2 3 4 5; do put x; sleep 1.5; put e; sleep 1.5; done
counted 2> /dev/null > /dev/null; brief=$((SENT - LOST)); echo "$brief of w's $SENT packets came to e while the service moved"
home; sleep 5; fill x; put x; sleep 10
probe h-w h-e; echo "$GOT of w's 20 packets came to e, 10 s after the move to a full table"; audit; ctl service status
[ $((brief + GOT)) = 0 ] || bug "$brief packets, and then $GOT of 20, went round the firewall"
right "no passing packet went round the firewall"
