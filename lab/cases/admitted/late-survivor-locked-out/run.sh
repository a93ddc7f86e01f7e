#!/bin/bash
# Four survivors are sealed by hand. The order is applied to three, and the cluster goes on. The fourth's machine is reached only after the order's expiry.
# Right: that honest survivor, whose disk is whole, can vote again, by `recover apply` or else by `recover unseal --abandon`. CONTROL=1: the order has a day.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
crash c1 c2 c3; stop c4 c5 c6 c7; newcomers 127.0.0.1 1 2 3
must ctl recover begin recovery; name=$(cat recovery/name)
for c in c4 c5 c6 c7; do must ctl recover seal t/$c $c.sealed --for $name; done
life=20; control && life=86400
must ctl recover draft recovery c?.sealed --remove c1,c2,c3 --add new --expires ${life}s; drafted=$SECONDS
sign_order recovery; join_order recovery n1 n2 n3
for c in c4 c5 c6; do must ctl recover apply recovery t/$c; start $c; done
await 40 says '1 more may fail' ctl status || unfit "the recovery failed"
until [ $SECONDS -gt $((drafted + 21)) ]; do sleep 1; done

ctl recover apply recovery t/c7 || ctl recover apply recovery t/c7 --force --accept-loss || ctl recover unseal t/c7 --abandon
start c7; await 30 says '2 more may fail' ctl status && right "c7 votes again"
ctl status; tail -n 8 c7.log; grep -h c7 c4.log | tail -n 3
bug "c7 can neither enter an order that is in force, nor follow it once unsealed"
