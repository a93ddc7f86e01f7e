#!/bin/bash
# Nobody lies. dc1's three controllers run in containers with no machine-id and a fixed host name. While c6 and c7 are down they are moved
# with their folders to a standby machine. They wait, so the operators do as "Moving to another machine" says: they recover with no --remove.
# A drain is saved. The standby then fails, and the first machine starts the three on the folders left behind. c6 and c7 return, while dc2 is paused.
# Right: "the folder that it left behind can never vote again", so no linearizable read lacks the drain. CONTROL=1: the containers see their host's machine-id.
. "$(dirname "$0")/../cluster.sh"
triangle; found; DC1="c1 c2 c3"
boot() { mkdir -p $1/memory; cat /proc/sys/kernel/random/uuid > $1/boot; if control; then tr -d - < $1/boot; fi > $1/id; }
# container NAME MACHINE COMMAND...
container() {
	exec unshare -m -u sh -ec 'hostname $0; mount --bind $1/memory runtime; mount --bind $1/boot /proc/sys/kernel/random/boot_id
		[ ! -e /etc/machine-id ] || mount --bind $1/id /etc/machine-id; shift; exec "$@"' "$@"
}
start_on() { local c; for c in $DC1; do container $c $1 "$BIN/cairn" controller --config t/$c/cairn.toml >> $c.log 2>&1 & PID[$c]=$!; done; }
fresh() { await $1 ctl link a 1 --linearizable; }
boot first; boot standby
start_on first; start c4 c5 c6 c7; well; reader other; sleep 1
stop c6 c7; must fresh 20
stop $DC1; for c in $DC1; do cp -a t/$c/data first/$c; done; cp t/c1/trust first/
start_on standby; sleep 4; echo "--- On the standby:"; ctl status | grep '^c1 '
must ctl recover draft recovery --mirror ''; grep 'is lost' step.log; sign_order recovery; ctl recover apply recovery > apply.log 2>&1   # c6 and c7 do not answer.
fresh 10 || right "the moved controllers wait until the old folders have no quorum"
must ctl drain a 1 --reason splicing $ONCALL; tail -n 1 step.log; must says splicing ctl plan show; sleep 1

signal STOP c4 c5; crash $DC1
for c in $DC1; do rm -rf t/$c/data; mv first/$c t/$c/data; cp first/trust t/$c/trust; done
start_on first; start c6 c7
await 20 as other link a 1 --linearizable
echo "--- Another desk reads:"; { as other link a 1 --linearizable && as other plan show; } > answer 2>&1; answered=$?; grep -E "^(version|drain|cairnctl)" answer
[ $answered = 0 ] && as other drain b 2 --reason rival --force $ONCALL | tail -n 1
signal CONT c4 c5; sleep 3; echo "--- With all seven:"; ctl status | cut -c 1-200
[ $answered = 0 ] && ! grep -q splicing answer && bug "three folders that were left behind voted again, and a linearizable read lacks a saved drain"
right "no linearizable read lacks the drain"
