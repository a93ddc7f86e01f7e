#!/bin/bash
# Promise (CHANGELOG.md): a service's counters count each packet once, and "start from zero when the agent is upgraded".
# An upgraded agent counts 300 packets. It goes back to 17bc9f12, which counts 50 more. Then it is upgraded again, in the same boot.
# Right: Prometheus, which takes a fall for a restart from zero, comes to at most 350.
# Instead: the counter leaps back to the first upgrade's total, and Prometheus comes to 600.
# Cause: File.load in agent/internal/counters/file.go takes any file of this boot for the last run's. The old agent leaves it, and so do the manual's commands for going back.
# CONTROL=1: the file of totals is removed on the way back.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
network "$WEST $EAST" "w-e:1"; customer w host h-w; customer e host h-e
settings w; echo 'metrics = "127.0.0.1:7601"' >> w/agent.toml; agents
counter() {
	python3 -c 'import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open("http://127.0.0.1:7601/metrics").read().decode())' 2> /dev/null |
		awk 'index($0, "cairn_agent_service_packets_total{at=\"ingress\"") == 1 { print $2 + 0 }' | grep .
}
last=0 increase=0 seen=
scrape() {
	local now; sleep 3; within 20 counter && now=$(counter) || broken "no counter"
	increase=$((increase + (now < last ? now : now - last))) last=$now seen+=" $now"
}
carry() { frames h-w 10.2.0.2 "count=$1" h-e; scrape; }
change --service "pay,10.2.0.0/24,w,e,$ENDS"; within 20 carrying pay || broken "the service is down"
end TERM agent-w; BIN=$PRESENT agent w; scrape; carry 300
[ "$last" -ge 150 ] || broken "the ingress counts $last of 300"
end TERM agent-w; ! control || rm w/state.counts
for family in inet arp netdev bridge; do at w nft delete table $family cairn; done 2> /dev/null
agent w; scrape; carry 50
end TERM agent-w; BIN=$PRESENT agent w; scrape
told="350 packets were sent; the scrapes gave$seen, which Prometheus adds up to $increase"
[ "$increase" -le 350 ] || bug "$told"
right "$told"
