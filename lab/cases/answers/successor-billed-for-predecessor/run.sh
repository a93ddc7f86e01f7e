#!/bin/bash
# Promise (docs/reference/metrics.md#agent): a series has the packets that its service's rules took, "and is served for five minutes after its last rule has gone".
# The line red sends 1,000 frames, most of which its policer drops, and is scraped. It sends 300 more. Then one change removes it, and puts the line blue on its ports.
# Right: red's series has 1,300, and blue's, which has sent nothing, has 0 and none policed.
# Instead: red's series is gone at the next scrape. Blue's has red's last 300, and all that red's policer ever dropped.
# Cause: ledger.put in agent/internal/counters/ledger.go. The ingress's rule, flow and meter keep their keys, so it gives the tap to the new series without
# reading it, and sets no Ended for the old one, which prune then drops.
# CONTROL=1: two changes do it.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "$WEST $EAST" "w-e:1"; customer w host h-w; customer e host h-e
settings w; echo 'metrics = "127.0.0.1:7601"' >> w/agent.toml; agents
scrape() {
	sleep 3; python3 -c 'import urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open("http://127.0.0.1:7601/metrics").read().decode())' |
		sed -nE 's/^cairn_agent_service_(packets|policed)_total.at="ingress".*service="([0-9]+)".* ([0-9]+)$/\1 \2 \3/p' | tee scraped
}
LINE=e-line,w,e,from_port=host,to_port=host,bandwidth=1M
change --service red,$LINE; within 20 carrying red || broken "red is down"
sleep 1; frames h-w 10.2.0.2 count=1000 rate=1000 size=1000 h-e; scrape; read -r _ red _ < scraped || broken "no counter"
frames h-w 10.2.0.2 count=300 h-e; sleep 2
if control; then
	change --remove-service red; within 20 not shows "rate=1000 " ofctl w/cairn dump-meters; sleep 3; change --service blue,$LINE
else
	change --remove-service red --service blue,$LINE
fi
within 20 carrying blue || broken "blue is down"
scrape; read -r reds blues policed < <(awk -v red="$red" '{ n[$1, $2 == red] = $3 } END { print ("packets", 1) in n ? n["packets", 1] : "none", n["packets", 0], n["policed", 0] }' scraped)
told="red sent 1,300 frames, and its series has $reds; blue sent none, and has $blues, with $policed policed"
[ -n "$policed" ] || broken "blue has no series"
[ "$reds" != none ] && [ "$blues" -lt 20 ] && [ "$policed" = 0 ] || bug "$told"
right "$told"
