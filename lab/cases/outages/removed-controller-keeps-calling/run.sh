#!/bin/bash
# needs: seconds=40
# Operating, "When the site comes back": removed controllers "learn of it, and stop voting". Status lists "refused input" to point at liars and strangers.
# The operators replace c7, which still runs, as one does whose site has returned. It learns of that, and says "not a member".
# Five seconds later the members' counts of refused input are taken over ten seconds. CONTROL=1: c7 is stopped once it knows.
# Right: it calls each member seldom, at most twice a second.
# Instead: it makes a whole TLS handshake with every member about 20 times a second, for as long as it runs, and each is logged as bad input.
# Cause: Mesh.SetRoster (internal/controller/mesh/mesh.go) dials the members of a roster that lacks the controller itself, and
# Mesh.connect (dial.go) tries again 50 ms after any failure, also after the answer that the peer does not know the caller.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
triangle; found
for c in $ALL; do echo "metrics = \"127.0.0.1:900${c#c}\"" >> t/$c/cairn.toml; done
start $ALL; well
newcomers 127.0.0.1 8; must change --remove-controller c7 --add t/n8/n8.pub
must ctl status; must ctl join t/n8 t/plan t/trust; start n8; well
must await 20 grep -q 'not a member' c7.log
control && stop c7
sleep 5
refused() { for i in 1 2 3 4 5 6; do curl -s http://127.0.0.1:900$i/metrics; done | awk '/^cairn_offences_total/ { n += $2 } END { print n + 0 }'; }
calls=$(refused); sleep 10
calls=$(($(refused) - calls)); echo "Six members refused $calls calls in 10 s."
grep 'bad input' c1.log | tail -n 1
[ $calls -le 120 ] || bug "a controller that knows itself removed goes on calling every member many times a second, and each call counts as bad input"
right "the removed controller leaves the members alone"
