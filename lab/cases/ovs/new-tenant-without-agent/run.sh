#!/bin/bash
# The application "other" has a service from all that w's operator hands over to a port of its own at e. The agent of w dies. The application "shop"
# then puts a service on a free port and VLAN of w, which makes them its own. Its tenant sends to other's prefix. CONTROL=1: the agent lives.
# Right: 10 s after shop's write is saved, none of the tenant's packets comes to other's port. The agent of e is well, and could stop them.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; own_port w in; customer e out; agents
flow w ip,actions=output:to-cairn
for a in shop other; do
	"$BIN/cairnctl" keygen application $a $a > /dev/null && cp t/trust $a/ || broken "no key"
	change --add $a/$a.pub --grant $a,region=west,region=east
done; sleep 1
put() {
	printf '%s\n' name,prefix,from,from_port,from_vlan,to,to_port,to_mac "$2" > $1.csv
	"$BIN/cairnctl" --config $1/client.toml service put $1.csv --key $1/application.key || broken "the service of $1 was refused"
}
put other "rest,10.3.0.0/24,w,,,e,out,$MAC"
within 20 reaches h-in h-out dst=10.3.0.2 || broken "other's service carries nothing"
control || end KILL agent-w; sleep 2
put shop "red,10.2.0.0/24,w,host,100,e,host,$MAC"; sleep ${WAIT:-10}
probe h-w h-out "$(tag 100)" dst=10.3.0.2; echo "$GOT of the tenant's 20 packets came to the other owner's port"
ctl service status; audit
[ "$GOT" = 0 ] || bug "an application still takes $GOT of 20 packets from another owner's port and VLAN"
agents; within 20 reaches h-w h-e "$(tag 100)" || broken "the tenant's service carries nothing"
right "the tenant's packets stay its owner's"
