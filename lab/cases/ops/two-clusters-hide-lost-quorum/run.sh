#!/bin/bash
# One Prometheus scrapes two clusters of seven, both under the job name "cairn" as the manual demands, each with a label `cluster`. One loses its quorum.
# Right: an alert pages within 90 s. CONTROL=1: only that cluster is scraped. Needs prometheus.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
command -v prometheus > /dev/null || unfit "this needs prometheus"
triangle
# cluster_at FOLDER HOST: starts one, and adds its targets
cluster_at() {
	local i places= targets=
	for i in 1 2 3 4 5 6 7; do places+=" --at dc$((i % 4))=$2:74${i}0"; targets+="\"$2:760$i\", "; done
	must "$BIN/cairnctl" init net $1 $places
	for i in 1 2 3 4 5 6 7; do
		sed -i "s/^# metrics = .*/metrics = \"$2:760$i\"/" $1/c$i/cairn.toml
		"$BIN/cairn" controller --config $1/c$i/cairn.toml > $1$i.log 2>&1 & PID[$1$i]=$!
	done
	await 40 says '2 more may fail' as $1 status || unfit "$1 is not well"
	echo "  - {targets: [$targets], labels: {cluster: $1}}" >> prometheus.yml; up=$((up + 7))
}
printf '%s\n' 'global: {scrape_interval: 2s, evaluation_interval: 2s}' "rule_files: [$CHECKOUT/deploy/alerts.yml]" scrape_configs: '- job_name: cairn' '  static_configs:' > prometheus.yml
cluster_at live 127.0.1.1; control || cluster_at staging 127.0.2.1
prometheus --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address 127.0.0.1:9090 > prometheus.log 2>&1 &
ask() { curl -s 127.0.0.1:9090/api/v1/query --data-urlencode "query=$1"; }
firing() { ask "ALERTS{alertstate=\"firing\", severity=\"$1\"}" | jq -r '[.data.result[].metric.alertname] | unique | join(" ")'; }
await 60 says "\"$up\"\]" ask 'count(cairn_fresh == 1)' || unfit "Prometheus does not scrape the controllers"
crash live1 live2 live3
await 90 says Cairn firing page && right "$(firing page) pages"
says 'TOO FEW' as live status || unfit "the quorum is not lost"
bug "a cluster has taken no write for 90 s, and nothing pages; the tickets are $(firing ticket)"
