#!/bin/bash
# Promise (docs/reference/metrics.md#agent): "A series goes on across repairs, and across restarts of the agent or the bridge".
# A service carries 100 packets, ovs-vswitchd of its ingress restarts, and it carries 300 more. Then that agent is restarted, and a scrape comes as it starts.
# Right: the ingress goes on from 400.
# Instead: that scrape has no series, and the next has 300. Prometheus takes the fall for a restart from zero, and comes to 700.
# Cause: serveMetrics in agent/internal/bridge/metrics.go serves before the first pass has given the ledger its rules. ledger.prune in agent/internal/counters
# then drops every series that lost no rule in the last five minutes, with its taps, and the scrape saves that. The flows' whole counts are then booked anew.
# CONTROL=1: the first scrape comes once the agent has connected to its bridge.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "$WEST $EAST" "w-e:1"; customer w host h-w; customer e host h-e
settings w; echo 'metrics = "127.0.0.1:7601"' >> w/agent.toml; agents
# counter: waits until the agent listens, and scrapes it once
counter() {
	python3 -c '
import http.client, time
for _ in range(20000):
    try:
        c = http.client.HTTPConnection("127.0.0.1", 7601, timeout=20); c.request("GET", "/metrics"); print(c.getresponse().read().decode()); break
    except OSError:
        time.sleep(0.001)' | awk 'index($0, "cairn_agent_service_packets_total{at=\"ingress\"") == 1 { n = $2 + 0 } END { print n == "" ? "none" : n }'
}
connections() { grep -c 'connected to the bridge' agent-w.log; }
connected() { [ "$(connections)" -gt "$1" ]; }
change --service "pay,10.2.0.0/24,w,e,$ENDS"; within 20 carrying pay || broken "the service is down"
sleep 1; frames h-w 10.2.0.2 count=100 h-e; sleep 3; counter
end TERM vswitchd-w; vswitchd w; within 30 reaches 10.2.0.2 || broken "the service has not come back"
sleep 2; frames h-w 10.2.0.2 count=300 h-e; sleep 3; before=$(counter)
[ "$before" -gt 310 ] || broken "the ingress counts $before"
for try in 1 2 3; do
	n=$(connections); end TERM agent-w
	if control; then agent w; within 20 connected "$n"; counter > first; else counter > first & scraper=$!; sleep 1; agent w; wait $scraper; fi
	within 20 connected "$n" || broken "the agent has not started"
	sleep 3; after=$(counter); told="the scrapes gave $before, then $(< first) as the agent started, then $after"
	[ "$after" = "$before" ] || bug "$told, with no packet sent (restart $try)"
done
right "$told"
