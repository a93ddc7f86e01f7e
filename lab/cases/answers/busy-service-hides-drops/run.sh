#!/bin/bash
# Promise (docs/reference/metrics.md#agent): cairn_agent_service_drops_total has the packets "that a filter or an appliance here did not pass. It lags by one scrape."
# A service carries 200 packets a second through a firewall, whose agent is scraped every 3 s. The filter drops 200 packets to one address.
# Right: two scrapes later the counter has 200.
# Instead: it stays at 0 for as long as the service is busy. It is always short by all that passes between two scrapes.
# Cause: total.settled in agent/internal/counters/ledger.go takes what had been taken by the last reading, less what has passed by this one.
# So the packets that were both taken and passed since the last reading cancel as many drops.
# CONTROL=1: the service is idle but for the 200.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; customer w host h-w; customer e host h-e
flow fw/cairn-waypoint priority=9,ip,nw_dst=10.2.0.66,actions=drop
settings fw; echo 'metrics = "127.0.0.1:7601"' >> fw/agent.toml; agents
drops() {
	python3 -c 'import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open("http://127.0.0.1:7601/metrics").read().decode())' |
		awk 'index($0, "cairn_agent_service_drops_total{at=\"waypoint\"") == 1 { print $2 + 0 }'
}
change --service "pay,10.2.0.0/24,w,e,$ENDS"; within 30 reaches 10.2.0.2 || broken "the service carries nothing"
control || { python3 "$USE/frames.py" "$W/ns" h-w 10.2.0.2 count=20000 rate=200 h-e > /dev/null & PID[traffic]=$!; }
sleep 2; drops > /dev/null; sleep 3; drops > /dev/null
shows nowhere frames h-w 10.2.0.66 count=200 h-e || broken "the filter passed them"
seen=; for _ in 1 2 3 4 5; do sleep 3; last=$(drops); seen+=" $last"; done
filtered=$(ofctl fw/cairn-waypoint dump-flows ip,nw_dst=10.2.0.66 | sed -nE 's/.*n_packets=([0-9]+).*/\1/p')
[ -n "$last" ] && [ "${filtered:-0}" -ge 40 ] || broken "the filter counts $filtered of 200" # A starved bridge loses some counts.
told="the filter dropped 200 packets, and its flow counts $filtered; the next five scrapes gave$seen"
[ "$last" -ge $((filtered / 2)) ] || bug "$told"
right "$told"
