#!/bin/bash
# needs: cores=2 seconds=70
# Promise (using/bandwidth.md): a service that gets other ends waits "if its new path has no room". Only a failure overbooks, and then
# the service that came to the link last gives way.
# The link a:e has 100M, of which "pay" has 80M. The older "web" has 80M from w, by b. The operators give web a new ingress, n, whose only
# way to e is by a. Then they start n. Nothing fails.
# Right: web waits, as no_capacity, and pay goes on.
# Instead: web is laid over the full link, and pay, which nobody has touched, is stopped for good.
# Cause: view.keepRight (internal/state/view/rights.go) keeps Granted and Path when First changes. So work.rebooted (internal/controller/paths/keep.go)
# takes n's first boot for the loss of web's rules, and the demand is Lenient. work.arrival (shed.go) then follows the hops of w's path from n,
# where the same numbers lead over a:e, and dates web's arrival there from its first admission.
# CONTROL=1: n has run for 11 s when web is moved.
[ -n "$INSIDE$2" ] || { echo "usage: run.sh PROGRAMS CHECKOUT"; exit 2; }
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/use/lib.sh"
no_room() { shows no_capacity ctl service status "$1" --json; }
network "w,west,edge b,west,core n,west,edge a,west,edge e,east,edge" "w-b:1 b-e:1 n-a:1 a-e:1"
customer a host h-w; customer e host h-e
for s in w b a e; do agent $s; done; control && agent n
change --capacity a,e,100M --capacity b,e,100M --service web,10.3.0.0/24,w,e,bandwidth=80M
within 40 carrying web || broken "web does not carry"
change --service pay,10.2.0.0/24,a,e,$ENDS,bandwidth=80M
within 40 reaches 10.2.0.2 || broken "pay does not carry"
control && { within 30 usable n a || broken "n did not come up"; }
sleep 11

say "web gets the ingress n"; change --service web,10.3.0.0/24,n,e,bandwidth=80M
control || { sleep 2; say "n starts"; agent n; }
decided() { carrying web || no_room web; }
within 30 decided || broken "web has no answer"
ctl links | tail -n 3
if within 35 no_room pay; then
	say "pay is down"; sleep 3; ctl service status; ctl links | tail -n 3
	reaches 10.2.0.2 || bug "with no failure, a service that was given a new ingress took a full link, and the customer who had that link was stopped"
fi
no_room web && reaches 10.2.0.2 || broken "neither waits"
right "web waits, and pay carries"
