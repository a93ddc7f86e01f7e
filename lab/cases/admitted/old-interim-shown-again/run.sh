#!/bin/bash
# c7 survives a recovery with no loss. Later one change removes a stolen reader's key and revokes a switch. Then c7 is pardoned, as the
# manual says. CONTROL=1: c7 has been restarted once since the recovery.
# Right: c7 never shows a version older than one that it has shown, and never admits the removed key.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader thief
must ctl credentials desk.pem; url=$(grep -w c7 step.log | grep -o 'https://[0-9.:]*'); must as thief credentials thief.pem
crash c1 c2 c3; sleep 1; newcomers 127.0.0.1 1 2 3
must ctl recover draft recovery --remove c1,c2,c3 --add new; sign_order recovery
join_order recovery n1 n2 n3; must ctl recover apply recovery; well
must change --remove-key thief --revoke b --force
if control; then stop c7; start c7; well; fi

# ask KEY: what c7 says of the switch
ask() { curl -sfk -m 2 --cert $1.pem -w '\n' --json '{"name": "b"}' $url/cairn.v1.ViewService/Switch; }
must await 10 says revoked ask desk; shown=$(ask desk | jq -r .asOf.version)
ask thief > /dev/null && unfit "the removed key still reads"
must ctl rekey t/c7; must change --pardon c7 --add t/c7/c7.pub
must await 10 grep -q 'epoch=3' c7.log; stop c7; must ctl join t/c7 t/plan t/trust
for key in desk thief; do until [ -e done ]; do ask $key; done > $key.answers & PID[$key]=$!; done
# It lasts until c7 has caught up. With so small a view that takes a few tenths of a second, so the peers are held for a moment.
PEERS="c4 c5 c6 n1 n2 n3"; signal STOP $PEERS; start c7; sleep 2; signal CONT $PEERS
must await 20 grep -q revoked desk.answers; touch done; wait ${PID[desk]} ${PID[thief]}

oldest() { jq -sc 'min_by(.asOf.version | tonumber) // empty | {version: .asOf.version, stale: .asOf.stale, revoked: .switch.revoked}' $1.answers; }
echo "--- c7 had shown version $shown. Its oldest answer since:"; oldest desk
echo "--- To the removed key:"; oldest thief
[ "$(oldest desk | jq -r .version)" -ge "$shown" ] && [ -z "$(oldest thief)" ] && right "c7 never went back"
bug "c7 went back to its version from before the recovery, and to that version's readers"
