#!/bin/bash
# Promise: `service apply` "removes only with --prune" (using/applications.md#keeping-the-services-in-a-file).
# An application has 3,500 services. A new file has the same names, and gives each the prefix of the next. `service apply` is run
# without --prune, and interrupted once its first write is saved.
# Right: every name is still there, with its old prefix or its new one. To refuse the file, as for a cycle with bandwidths, is right too.
# Instead: a service that both files have is gone, and the command's last words do not say so.
# Cause: ordering.visit (internal/cli/provision/order.go) opens a cycle by removing a service, and puts it back as the cycle's last step.
# ordering.add ties the two to one write only if the service has a bandwidth.
# CONTROL=1: the new file shifts the prefixes, and closes no cycle.
# needs: cores=2 seconds=90
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
N=3500
found; start $ALL; well; grant shop anywhere,per_switch=5000,rate=2000
rows s 1 $N > old.csv
put shop old.csv > put.log 2>&1 || setup_failed "$(cat put.log)"
change --grant shop,anywhere,per_switch=5000,rate=150 > grant.log 2>&1 || setup_failed "$(cat grant.log)"
last=1; ! control || last=$((N + 1))
{ echo name,prefix,from,to; for i in $(seq $N); do j=$((i < N ? i + 1 : last)); echo "s$i,10.$((j / 256)).$((j % 256)).0/24,a,c"; done; } > new.csv
list() { ctl service list shop --linearizable --json | jq -r '.services[] | "\(.name),\(.prefix),a,c"'; }
moved() { ctl service status shop/s$N --json | grep -F "10.$((last / 256)).$((last % 256)).0/24" > /dev/null && echo saved; }
changed() { list | grep -cxFf new.csv; }
"$BIN/cairnctl" --config shop/client.toml service apply new.csv --key shop/application.key > apply.log 2>&1 & PID[apply]=$!
# The first write is of the last rows, as each service waits for the next to give way.
await 60 '^saved|Nothing was sent' eval 'moved; cat apply.log' || setup_failed "nothing was saved: $(cat apply.log)"
stop apply; cat apply.log
# The writes that were on their way are saved too.
for ((was = -1, now = $(changed); now != was; was = now, now = $(changed))); do sleep 4; done
[ "$now" -lt $N ] || setup_failed "the command was not interrupted in time"
list | cut -d, -f1 | sort > left; gone=$(tail -n +2 new.csv | cut -d, -f1 | sort | comm -23 - left)
[ -s left ] || setup_failed "no list"
[ -z "$gone" ] || bug "an apply without --prune has removed $gone, which both files have"
right "all $N services are there, $now of them changed"
