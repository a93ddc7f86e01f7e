#!/bin/bash
# Promise (docs/using/constraints.md): a path "takes no link in these ducts. If no path meets the constraints, the ingress drops the traffic, and service status says why."
# docs/reference/limits.md admits the gap. An application's service avoids the duct "bridge", in which the short link w-e lies, and so goes by b.
# The operators export the plan, rename that duct to "rhine-bridge", and draft, sign and apply with no --force.
# Right: the change is refused, or no packet takes the link, which lies where it did.
# Instead: within seconds all packets take it. The preview and the status each have a line about it, but the service counts as "protected", and audit exits with 0.
# Cause: TermsOf in internal/state/lawful/terms.go resolves the names anew in each plan (Plan.Limits), and a name that the plan lacks avoids nothing. For the operators' own services the draft is refused.
# CONTROL=1: the change renames another duct.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST b,west,core $EAST" "w-e:1 w-b:5 b-e:5"; hosts; agents
# ducts FOLDER DIRECT OTHER: an export, with those ducts for w-e and w-b
ducts() {
	ctl plan export "$1" > /dev/null || broken "no export"
	printf '%s\n' a,a_port,b,b_port,cost,duct "w,e,e,w,1,$2" "w,b,b,w,5,$3" b,e,e,b,5, > "$1/links.csv"
}
"$BIN/cairnctl" keygen application shop shop > /dev/null && cp t/trust shop/ || broken "no key"
ducts first bridge road; change --network first; change --add shop/shop.pub --grant shop,anywhere; sleep 1
printf '%s\n' name,prefix,from,from_port,to,to_port,to_mac,avoid_ducts "pay,10.2.0.0/24,w,host,e,host,$MAC,bridge" > shop.csv
"$BIN/cairnctl" --config shop/client.toml service put shop.csv --key shop/application.key --wait || broken "the service was not put"
carried
# crossing: sets CROSSED to how many of 20 packets come to e by the link in the duct
crossing() {
	nsenter --net=ns/e python3 -c '
import socket
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW); s.bind(("w", 3)); print(flush=True)
while True:
    if bytes([10, 1, 0, 2, 10, 2, 0, 2]) in s.recv(2048): print("seen", flush=True)' > seen & PID[tap]=$!
	within 20 test -s seen || broken "no tap"; send h-w; sleep 1; end TERM tap; CROSSED=$(grep -c seen seen); rm seen
}
crossing; [ "$CROSSED" = 0 ] || broken "the service takes the duct from the start"
if control; then ducts second bridge a3-road; else ducts second rhine-bridge road; fi
offer --network second || { cat change.log; control && broken "the change was refused"; right "the change was refused"; }
grep -m2 -i -B1 'shop/pay' change.log
sleep 8; crossing; ctl service status shop/pay; audit
[ "$CROSSED" = 0 ] || bug "$CROSSED of 20 packets take the link that the service was to avoid"
right "the service keeps out of the duct"
