#!/bin/bash
# After the nightly backup the desk removes a stolen operator's key. It also adds an on-call key, and removes that as stolen. It keeps each receipt.
# Every disk is then lost, and the operators follow "When every disk is gone" on that desk. Later both old cards are added again.
# Right: "A removed operator's, on-call or reader's key is never listed again". CONTROL=1: the backup is from after the removals.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
must ctl keygen operator dan dan; must change --add dan/dan.pub; well; must ctl keygen oncall eve eve; sleep 1
control || must ctl backup t/c1 nightly
must change --add eve/eve.pub; must change --remove-key eve; must change --remove-key "$(grep -oE "[a-z-]*operator[a-z-]*[:_-][A-Za-z0-9_-]{30,}" dan/dan.pub)"; well; sleep 1
for who in dan eve; do ctl plan draft again --add $who/$who.pub > /dev/null 2>&1 && unfit "$who's key is taken before the recovery"; done
control && must ctl backup t/c1 nightly

crash $ALL; rm -rf t/c?/data runtime/*
must ctl restore nightly t/c1; start c1; sleep 3; newcomers 127.0.0.1 2 3 4 5 6 7
must ctl recover draft recovery nightly --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss; grep -vE '^  (operator|add|keep|remove)' step.log
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7
must ctl recover apply recovery; well
back=
change_by ctl -- --add eve/eve.pub && ctl drain a 2 --key eve/key && back="the on-call key drains a link; "
if change_by ctl -- --add dan/dan.pub; then
	well; must ctl keygen reader spy spy; must ctl plan draft last --add spy/spy.pub
	ctl plan sign last --key dan/key > /dev/null && ctl plan sign last --key t/operators/operator1.key > /dev/null && ctl plan apply last && back+="the operator's key signs a change"
fi
[ -z "$back" ] && right "the keys stay removed"
bug "keys whose removal this desk has receipts for are listed again: $back"
