#!/bin/bash
# There is no policy yet. The operator's flows send the packets of w's host to m, and hand them over to an application's service with no first port, which takes them to e.
# The agent of m dies, and the operators add a policy from west to east. CONTROL=1: the agent lives.
# Right: once the change is applied, none of w's packets comes to e round the firewall.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST m,middle,core $FW $EAST" "w-m:1 m-fw:5 fw-e:5 m-e:1"; own_host w 10.1.0.2; host e 10.2.0.2; agents
flow w priority=3,in_port=host,actions=output:m-twin; flow m in_port=w-twin,ip,actions=output:to-cairn
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
change --add shop/shop.pub --grant shop,region=middle,region=east; sleep 1
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac "short,10.2.0.0/24,m,,e,host,$MAC" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key || broken "the service was refused"
carried; control || end KILL agent-m; sleep 3; carried
change --policy $POLICY --policy middle,middle,none; sed -n "1,/expires/p" change.log; sleep 10
send h-w; ctl service status; audit
[ "$BYPASSED" = 0 ] || bug "$BYPASSED of 20 packets go round the firewall, 10 s after its policy was applied"
right "no packet goes round the firewall"
