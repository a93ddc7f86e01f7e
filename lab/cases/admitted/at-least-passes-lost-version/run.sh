#!/bin/bash
# After the nightly backup an application saves a service. Every disk is then lost, and the operators recover from the backup.
# The application reads with AtLeast the version of its write. CONTROL=1: the backup is from after the write.
# Right: "A read that is given AtLeast(Version) sees it", or fails, as At does for a version that a recovery gave up.
PROGRAM=../admitted/at-least-passes-lost-version
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
must ctl keygen application shop shop; cp t/trust shop/; must change --add shop/shop.pub --grant shop,anywhere; sleep 1
control || must ctl backup t/c1 nightly
printf 'name,prefix,from,to\npay,10.2.0.0/24,a,c\n' > orders.csv
must as shop service put orders.csv --key shop/application.key --json; saved=$(jq .version step.log); sleep 1
control && must ctl backup t/c1 nightly
crash $ALL; rm -rf t/c?/data
must ctl restore nightly t/c1; start c1; newcomers 127.0.0.1 2 3 4 5 6 7; must await 20 says STALE ctl link a 1
must ctl recover draft recovery nightly --accept-loss --remove c2,c3,c4,c5,c6,c7 --add new
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7; must ctl recover apply recovery; well
answer=$("$W/program" shop/client.toml $saved) || unfit "the program failed"
echo "AtLeast($saved): $answer"
[[ $answer == absent* ]] && bug "a read with AtLeast succeeds, and lacks the write of that version"
control && [[ $answer != present* ]] && unfit "the kept write cannot be read"
right "the read sees the write, or fails"
