#!/bin/bash
# The driver of a takes 1.5 s to list its flows, and calls Reconcile every second. A service goes from a to c through a firewall, b or d.
# The link a-b gets dear, and then cheap again. Right: the service moves each time within 15 s, and b's unused rule goes within 20 s.
# CONTROL=1: Reconcile is called every 4 s.
. "$(dirname "$0")/../lib.sh"
network() {
	mkdir -p net
	printf '%s\n' name,region,role a,west,edge b,west,firewall c,east,edge d,west,firewall > net/switches.csv
	printf '%s\n' a,a_port,b,b_port,cost a,1,b,1,10 b,2,c,1,10 a,2,d,1,25 d,2,c,2,25 > net/links.csv
	printf '%s\n' from_region,to_region,via_role west,east,firewall > net/policies.csv
}
CABLES=([a]="1=b.1 2=d.1" [b]="1=a.1 2=c.1" [c]="1=b.2 2=d.2" [d]="1=a.2 2=c.2")
toys; cluster; for s in a b c d; do on $s -install -list 1500ms; done; settled 30 a b c d || broken "the switches did not settle"; must up a 1
rules() { ctl flows b --json | jq '[.flows[] | select(.service > 0)] | length'; }
must change --service web,10.1.0.0/16,a,c; must await 20 '^b ' ctl trace web; must await 5 '^1$' rules
while sleep $((${CONTROL:-0} * 3 + 1)); do for s in ${WHO:-a}; do tell $s reconcile; done; done & PID[loop]=$!
sleep 3; must saved a 10 cost 1 500
await 15 '^d ' ctl trace web || bug "the service did not leave b"
await 20 '^0$' rules || { left="b's unused rule stayed for 20 s"; echo $left; }
must saved a 10 cost 1 10
await 15 '^b ' ctl trace web || bug "the service did not return to b"
[ -z "$left" ] || bug "$left, though $(grep -c 'saved: reconcile' a.log) calls of Reconcile were certified"
right "the service moved twice"
