#!/bin/bash
# Promise (docs/reference/metrics.md#agent): a series goes on across repairs and restarts of the agent, only "a bridge that dies" takes counts with it,
# and "the difference between the ingress's count and the egress's is the loss between them".
# A service carries 100 packets, is scraped, carries 300 more, and is moved to another firewall. Before the next scrape its egress's agent is killed, and started.
# Right: the egress counts 400.
# Instead: it counts 100, so 300 packets that were delivered look lost.
# Cause: Collector.NoteLast in agent/internal/counters/counters.go books a removed flow's last count only in memory. The file is saved at a scrape, or an orderly stop.
# CONTROL=1: the agent is stopped in order.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "$WEST f1,west,firewall f2,west,firewall $EAST" "w-f1:1 f1-e:1 w-f2:2 f2-e:2" "$POLICY"; customer w host h-w; customer e host h-e
settings e; echo 'metrics = "127.0.0.1:7601"' >> e/agent.toml; agents
counter() {
	python3 -c 'import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open("http://127.0.0.1:7601/metrics").read().decode())' |
		awk 'index($0, "cairn_agent_service_packets_total{at=\"egress\"") == 1 { print $2 + 0 }'
}
one_rule() { [ "$(dump e/cairn table=4 | grep -o 'nsh_spi=[^,]*,nsh_si=[^,]*' | sort -u | wc -l)" = 1 ]; }
change --service "pay,10.2.0.0/24,w,e,$ENDS"; within 20 goes pay "w f1 e" && within 20 carrying pay || broken "the service is down"
sleep 1; shows '^h-e 100 ' frames h-w 10.2.0.2 count=100 h-e || broken "packets were lost"; sleep 3; before=$(counter)
shows '^h-e 300 ' frames h-w 10.2.0.2 count=300 h-e || broken "packets were lost"; sleep 2
ctl drain f1 --wait --key t/operators/oncall.key > /dev/null && within 20 goes pay "w f2 e" && within 20 one_rule || broken "the service has not moved"
sleep 5; if control; then end TERM agent-e; else end KILL agent-e; fi
agent e; sleep 5; after=$(counter)
[ -n "$after" ] || broken "no counter"
told="400 packets were delivered; the egress counted $before after the first 100, and $after in the end"
[ "$after" -ge 350 ] || bug "$told"
right "$told"
