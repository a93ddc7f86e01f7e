#!/bin/bash
# needs: cores=3 seconds=30 prompt
# A site with 100 switches is cut off from the management network while two controllers are replaced, by new ones at the same
# addresses. The line returns, and all switches follow the change. Later their agents get SIGTERM.
# Right: all have stopped within 15 s. CONTROL=1 gives the new controllers other addresses.
. "$(dirname "$0")/../lib.sh"
S=$(seq -f s%g 1 ${SWITCHES:-100})
network() {
	mkdir -p net
	{ echo name,region,role; printf '%s,west,edge\n' $S; } > net/switches.csv
	printf 'a,a_port,b,b_port,cost\ns1,1,s2,1,10\n' > net/links.csv
}
toys; far; line site delay=20 jitter=${JITTER:-3}
for s in $S; do cp t/trust $s.trust; nsenter --net=/run/netns/site ./toy $s t/switches/$s.key $s.trust >> $s.log 2>&1 & PID[$s]=$!; done
settled 40 $S || broken "the switches did not settle"; sleep 5
line site loss=1
for i in 1 2; do
	site=$(ctl status --json | jq -r ".controllers[] | select(.name == \"c$i\").site")
	must ctl keygen controller n$i t/n$i --at $site=10.9.0.$i${CONTROL:+:7500}
	stop c$i; must change --remove-controller c$i --add t/n$i/n$i.pub
	must ctl join t/n$i t/plan t/trust; start n$i; must well
done
line site delay=20 jitter=${JITTER:-3}
for s in $S; do must await 30 'followed a change' cat $s.log; done
for s in $S; do tell $s set 0 1 7; done; sleep 1; settled 30 $S || broken "the switches are not served"
for s in $S; do kill ${PID[$s]}; done
for ((end = SECONDS + 15; SECONDS < end; )); do
	sleep 0.2; hung=()
	# One that has exited is forgotten at once, since another process may get its number.
	for s in $S; do if [ -n "${PID[$s]}" ] && alive ${PID[$s]}; then hung+=($s); else unset "PID[$s]"; fi; done
	[ ${#hung[@]} -gt 0 ] || right "all agents have stopped"
done
bug "15 s after SIGTERM these agents still run: ${hung[*]}"
