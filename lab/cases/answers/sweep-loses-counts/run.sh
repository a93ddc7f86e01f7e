#!/bin/bash
# needs: seconds=60
# A line carries a steady stream. Meanwhile another service of its first switch is written and removed, again and again. Nothing fails.
# Right: cairn_agent_service_packets_total at the ingress grows by the number of frames that arrived.
# Instead: it falls short, if frames come between two commands of the agent. So it shows only sometimes.
# Cause: after each change of flows, Daemon.Sweep in agent/internal/vswitchd/sweep.go purges the cache and then deletes its entries.
# The deletion discards what an entry has counted since the purge.
# CONTROL=1: no other service is written.
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")
. "$CHECKOUT/lab/cases/use/lib.sh"
network "w,west,edge x,west,edge e,east,edge" "w-e:1 w-x:1"
customer w host h-w; customer e host h-e
for s in $SWITCHES; do settings $s; printf 'bfd_ms = 0\nkeep_alive_ms = 500\n' >> $s/agent.toml; done
echo 'metrics = "127.0.0.1:9401"' >> w/agent.toml
agents; change --service bank,e-line,w,e,from_port=host,to_port=host
within 30 reaches 10.2.0.2 || broken "the line carries nothing"
count() {
	python3 -c "import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open('http://127.0.0.1:9401/metrics').read().decode())" |
		awk 'index($1, "cairn_agent_service_packets_total{at=\"ingress\"") == 1 { printf "%d", $2 }'
}
sleep 4; before=$(count); [ -n "$before" ] || broken "no counters"
frames h-w 10.2.0.2 count=12000 rate=600 h-e > stream.out & PID[stream]=$!
for n in $(seq 15); do
	sleep 0.5; control && continue
	change --service shop,10.9.$n.0/24,w,x; sleep 0.5; change --remove-service shop
done
wait "${PID[stream]}"; unset 'PID[stream]'; arrived=$(awk '{ print $2 + 0 }' stream.out); [ "$arrived" -gt 6000 ] || unjudged "only $arrived frames arrived"
whole() { sleep 3; counted=$(($(count) - before)); [ $counted -ge $arrived ]; }
within 10 whole && right "$arrived frames arrived, and the ingress counts $counted"
bug "$arrived frames arrived, and the ingress counts only $counted"
