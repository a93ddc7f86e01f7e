#!/bin/bash
# The reader of three controllers' logs stops reading (a hung log collector), and the pipes are full.
# Right: the cluster goes on committing through one ordinary restart.
. "$(dirname "$0")/../lib.sh"
found
for c in $ALL; do
	sed -i "s/^# metrics = .*/metrics = \"127.0.0.1:750${c#c}\"/" t/$c/cairn.toml
	mkfifo $c.pipe; cat $c.pipe > $c.log & PID[r$c]=$!
	"$BIN/cairn" controller --config t/$c/cairn.toml 2> $c.pipe & PID[$c]=$!
done
well || exit 2
for c in ${STALLED:-c5 c6 c7}; do kill -STOP ${PID[r$c]}; sleep 0.1; dd if=/dev/zero of=$c.pipe bs=1 count=70000 oflag=nonblock 2>/dev/null; done
ctl status | head -3; stop c1; sleep 3; start c1; sleep 12
ctl status
for n in 5 6 7; do curl -s -m 3 -o /dev/null -w "c$n /healthz %{http_code}\n" 127.0.0.1:750$n/healthz; done
ctl drain a 1 --timeout 10s $ONCALL; rc=$?
for c in $ALL; do kill -CONT ${PID[r$c]} 2>/dev/null; done; well && echo "well again once the logs are read"
exit $rc
