#!/bin/bash
# After the nightly backup the desk gives the switch b and the application shop new keys. Both are stolen, so it revokes the two. It keeps each receipt.
# Every disk is then lost, and the operators follow "When every disk is gone" on that desk. Later the stolen keys' cards are added again.
# Right: "A revoked switch comes back only with a new key. draft refuses its row or its old card without one", and so for an application.
# CONTROL=1: the backup is from after the revocations.
PROGRAM=rig . "$(dirname "$0")/../cluster.sh"
triangle; cluster; rig
must ctl keygen application shop first; must change --add first/shop.pub --grant shop,anywhere; sleep 1
control || must ctl backup t/c1 nightly
must ctl keygen switch b stolen; must ctl keygen application shop shop
must change --add stolen/b.pub --add shop/shop.pub; sw stop b
must change --revoke b --revoke-application shop; sleep 1
for card in stolen/b.pub shop/shop.pub; do ctl plan draft again --add $card && unfit "$card is taken before the recovery"; done
control && must ctl backup t/c1 nightly

crash $ALL; rm -rf t/c?/data runtime/*
must ctl restore nightly t/c1; start c1; sleep 3; newcomers 127.0.0.1 2 3 4 5 6 7
must ctl recover draft recovery nightly --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss; grep -vE '^  (operator|add|keep|remove)' step.log
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7
must ctl recover apply recovery; well
back=
if change_by ctl -- --add stolen/b.pub; then
	sw start b stolen/key; await 30 usable a 1 && back="the stolen switch key brings a link up; "
fi
printf '%s\n' name,prefix,from,to tap,10.0.0.0/8,a,c > tap.csv
change_by ctl -- --add shop/shop.pub && ctl service put tap.csv --key shop/application.key && back+="the stolen application key saves a service"
[ -z "$back" ] && right "the keys stay revoked"
bug "keys whose revocation this desk has receipts for pass for new ones: $back"
