#!/bin/bash
# play.sh PROGRAMS CHECKOUT: N controllers (7), each on a host of its own behind a bridge, under the witness's load.
# PLAY has the faults, as commands of this script and of ../../core/lib.sh. LOGS names a folder for the record, witness.log.
. "$(dirname "$0")/../../core/lib.sh"
N=${N:-7}; ALL=$(seq -f c%g -s ' ' $N); export RUNTIME_DIRECTORY=$W/runtime; mkdir runtime
(cd "$CHECKOUT" && go build -o "$W/witness" "$HERE/main.go") || setup_failed "cannot build the witness"
on() { local c=$1; shift; nsenter -t ${PID[host$c]} -n "$@"; }
start() { for c; do nsenter -t ${PID[host$c]} -n "$BIN/cairn" controller --config t/$c/cairn.toml >> $c.log 2>&1 & PID[$c]=$!; done; }
note() { echo "$(date +%s.%2N) === $*" >> witness.log; }
# cut, mend: the bridge drops all frames. unplug, plug: the host loses its interface and its routes.
cut() { for c; do ip link set $c nomaster; done; }
mend() { for c; do ip link set $c master br0; done; }
unplug() { for c; do on $c ip link set eth0 down; done; }
plug() { for c; do on $c ip link set eth0 up; done; }
# dark, light: no client or switch reaches any controller.
dark() { nft "add table ip dark; add chain ip dark out { type filter hook postrouting priority 0; }; add rule ip dark out oif br0 drop"; }
light() { nft delete table ip dark; }
wipe() { for c; do rm -rf t/$c/data; done; }
status() { ctl status >> witness.log 2>&1; }
sysctl -qw net.bridge.bridge-nf-call-iptables=0 2> /dev/null # Otherwise dark would part the controllers too.
ip link add br0 type bridge; ip addr add 10.9.0.100/24 dev br0; ip link set br0 address 02:00:00:00:00:64 up
for i in $(seq $N); do
	unshare -n sleep infinity & PID[hostc$i]=$!; sleep 0.3
	ip link add c$i type veth peer name eth0 netns $!; ip link set c$i master br0 up
	on c$i sh -c "ip link set lo up; ip addr add 10.9.0.$i/24 dev eth0; ip link set eth0 up"
	at+=(--at dc$(((i - 1) / 3 + 1))=10.9.0.$i)
done
mkdir net; echo name,region,role > net/switches.csv; echo a,a_port,b,b_port,cost > net/links.csv
for i in $(seq 6); do echo "s$i,west,edge" >> net/switches.csv; echo "s$i,1,s$((i % 6 + 1)),2,10" >> net/links.csv; done
"$BIN/cairnctl" init net t "${at[@]}" > init.log 2>&1 || setup_failed "$(cat init.log)"
start $ALL; await 40 'more may fail' ctl status; sleep 2
change() { local f=change$RANDOM; ctl plan draft $f "$@" > /dev/null && for n in 1 2; do ctl plan sign $f --key t/operators/operator$n.key > /dev/null; done && ctl plan apply $f; }
ctl keygen application shop t/shop > /dev/null && change --add t/shop/shop.pub --grant shop,anywhere || setup_failed grant
mirror; mirror_fresh; ./witness t >> witness.log 2>&1 & PID[witness]=$!
echo "$W $$"; sleep 5
while read -r step; do [[ $step == sleep* ]] || note "$step"; eval "$step" < /dev/null; done <<< "${PLAY//;/$'\n'}"
stop witness
! grep WRONG witness.log
