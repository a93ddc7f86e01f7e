#!/bin/bash
# Nobody lies. While c6 and c7 are down, dc1's three controllers are moved with their folders to standby machines. They wait, so the operators
# do as "Moving to another machine" says: they recover with no --remove. A drain is saved. The standbys then fail, and the first machines,
# which never rebooted, start the three on the folders that were left behind. c6 and c7 return, while dc2 is paused.
# Right: "the folder that it left behind can never vote again", so no linearizable read lacks the drain. CONTROL=1: the first machines have rebooted.
. "$(dirname "$0")/../cluster.sh"
triangle; found; DC1="c1 c2 c3"
# A machine has its own memory, name, identity and boot. on MACHINE COMMAND...
boot() { mkdir -p $1/memory; rm -f $1/memory/*; cat /proc/sys/kernel/random/uuid > $1/boot; [ -e $1/id ] || tr -d - < $1/boot > $1/id; }
on() {
	exec unshare -m -u sh -ec 'hostname $0; mount --bind $0/memory runtime; mount --bind $0/boot /proc/sys/kernel/random/boot_id
		[ ! -e /etc/machine-id ] || mount --bind $0/id /etc/machine-id; exec "$@"' "$@"
}
start_on() { local c; for c in $DC1; do on $1 "$BIN/cairn" controller --config t/$c/cairn.toml >> $c.log 2>&1 & PID[$c]=$!; done; }
boot first; boot standby
start_on first; start c4 c5 c6 c7; well; reader other; sleep 1
stop c6 c7; must await 20 ctl link a 1 --linearizable
stop $DC1; for c in $DC1; do cp -a t/$c/data first/$c; done; cp t/c1/trust first/
start_on standby; must await 20 says 'another machine' ctl status; sleep 2
must ctl recover draft recovery --mirror ''; grep 'is lost' step.log; sign_order recovery; ctl recover apply recovery > apply.log 2>&1   # c6 and c7 do not answer.
await 30 ctl link a 1 --linearizable || {
	start c6; sleep 3; ctl recover apply recovery > apply.log 2>&1; must await 30 ctl link a 1 --linearizable
	right "the moved controllers wait until the old folders have no quorum"
}
must ctl drain a 1 --reason splicing $ONCALL; tail -n 1 step.log; must says splicing ctl plan show; sleep 1

signal STOP c4 c5; crash $DC1
for c in $DC1; do rm -rf t/$c/data; mv first/$c t/$c/data; cp first/trust t/$c/trust; done; control && boot first
start_on first; start c6 c7
await 20 as other link a 1 --linearizable
echo "--- Another desk reads:"; { as other link a 1 --linearizable && as other plan show; } > answer 2>&1; fresh=$?; grep -E "^(version|drain|cairnctl)" answer
[ $fresh = 0 ] && as other drain b 2 --reason rival --force $ONCALL | tail -n 1
signal CONT c4 c5; sleep 5; echo "--- With all seven:"; ctl status | cut -c 1-250
[ $fresh = 0 ] && ! grep -q splicing answer && bug "three folders that were left behind voted again, and a linearizable read lacks a saved drain"
right "no linearizable read lacks the drain"
