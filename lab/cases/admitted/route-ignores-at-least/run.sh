#!/bin/bash
# Nobody lies. While c6 and c7 are down, b is drained. One long-lived Client reads the route from a to c, with AtLeast the drain's version.
# The other five then fail, c6 and c7 return, and the same Client makes the same call. CONTROL=1: a new Client makes it.
# Right: AtLeast gives no older version than it names. To fail is right.
PROGRAM=../admitted/route-ignores-at-least
. "$(dirname "$0")/../cluster.sh"
triangle; lab
for c in $ALL; do kill "$(cat t/$c/pid)"; done; sleep 2; start $ALL; well   # The lab's switches stay, with the product's own controllers.
must await 20 says 'cost 20' ctl route a c
open() { rm -f to from; mkfifo to from; "$W/program" t/client.toml < to > from & exec 8> to 9< from; }
ask() { echo $saved >&8; read -r -t 60 answer <&9 || unfit "the Client does not answer"; }
sleep 1; stop c6 c7
must await 20 ctl link a 1 --linearizable; must ctl drain b --json $ONCALL; saved=$(jq .version step.log)
open; ask; echo "AtLeast($saved), before: $answer"; [[ $answer == *"by a c" ]] || unfit "the first route does not heed the drain"
crash c1 c2 c3 c4 c5; start c6 c7; must await 20 says STALE ctl route a c
control && open
for _ in 1 2; do
	ask; echo "AtLeast($saved), after: ${answer:0:200}"
	[[ $answer != error:* ]] && [ "${answer%% *}" -lt $saved ] && bug "the route is older than the version that AtLeast names, and crosses the drained switch"
done
right "no route is older than the version that AtLeast names"
