#!/bin/bash
# There is no policy yet. The operator's flow at w sends its host's packets to m, where an application's service with no first port takes them to e.
# The agent of m dies, and the operators add a policy from west to east. CONTROL=1: the service names the link's port as its first.
# Right: once the change is applied, none of w's packets comes to e round the firewall.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1"; hosts; agents
flow w priority=1,in_port=host,actions=output:m
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east; sleep 1
control && port=w || port=
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.2.0.0/24,m,$port,e,host,$MAC" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken "the service was refused"
carried; end KILL agent-m; sleep 3; carried
change --policy $POLICY --policy middle,middle,none; sed -n "1,/expires/p" change.log; sleep 10
send h-w; ctl service status; audit
[ "$BYPASSED" = 0 ] || bug "$BYPASSED of 20 packets go round the firewall, 10 s after its policy was applied"
right "no packet goes round the firewall"
