#!/bin/bash
# Two controllers' disks hang (a frozen or lost volume): writes neither fail nor return. The disks are loop mounts, frozen with fsfreeze.
# Right: within 60 s, status no longer says that two more controllers may fail.
. "$(dirname "$0")/../lib.sh"
found
trap 'for c in c6 c7; do fsfreeze -u t/$c/data; done 2>/dev/null; crashes; finish 2>/dev/null' EXIT
for c in c6 c7; do
	truncate -s 200M $c.img; mkfs.ext4 -q $c.img; mv t/$c/data $c.keep; mkdir t/$c/data
	mount -o loop $c.img t/$c/data || exit 2; cp -a $c.keep/. t/$c/data
done
for n in 1 7; do sed -i "s/^# metrics = .*/metrics = \"127.0.0.1:750$n\"/" t/c$n/cairn.toml; done
start $ALL; well || exit 2; sleep 1; lines=$(wc -l < c7.log)
for c in c6 c7; do fsfreeze -f t/$c/data; done
await 60 '[01] more may fail' ctl status && exit 0
echo "--- 60 s after both disks hung"; ctl status
for p in healthz readyz; do curl -s -m 3 -o /dev/null -w "c7 /$p %{http_code}\n" 127.0.0.1:7507/$p; done
for n in 1 7; do curl -s 127.0.0.1:750$n/metrics | grep -E '^cairn_(spare|voting|fresh|peer_round_trip.*c[67])' | sed "s/^/c$n /"; done
echo "new lines in c7's log: $(( $(wc -l < c7.log) - lines ))"
echo "--- the maintenance runbook now stops one healthy controller"; stop c3; sleep 3
ctl status | sed -n 1,3p; ctl drain a 1 --timeout 5s $ONCALL
exit 1
