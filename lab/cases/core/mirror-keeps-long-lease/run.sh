#!/bin/bash
# The operators raise the promised latency to 20 s, and put it back to 500 ms. A mirror that has both changes is then cut off,
# and a drain is saved. CONTROL=1: the latency is raised only to 600 ms.
# Right: two seconds after the drain, the mirror's answers are tagged stale.
. "$(dirname "$0")/../lib.sh"
export RUNTIME_DIRECTORY=$W/run
long=20s; [ -z "$CONTROL" ] || long=600ms
change() {
	{ ctl plan draft "$@" && ctl plan sign $1 --key t/operators/operator1.key && ctl plan sign $1 --key t/operators/operator2.key &&
		ctl plan apply $1; } > change.log 2>&1 || setup_failed "$(cat change.log)"
}
found 4; start $ALL; well; switches; mirror; mirror_fresh || setup_failed "the mirror is not fresh"
change longer --latency $long; sleep 2
change usual --latency 500ms
ctl link s1 1 --mirror $MIRROR --linearizable > before.log 2>&1 || setup_failed "$(cat before.log)"   # So the mirror has the change.
sleep 1
# All ways from the mirror to the controllers fail. It alone has connections to their API now, and the desk's later ones bear a group.
nft -f - <<N || setup_failed nft
table inet cut { chain out { type filter hook output priority 0
	meta skgid != 4242 tcp dport { $(ctl credentials reader.pem | grep -oP '127.0.0.1:\K\d+' | paste -sd,) } drop
}
}
N
desk() { setpriv --regid 4242 --clear-groups "$BIN/cairnctl" --config t/client.toml "$@"; }
desk drain s1 1 $ONCALL > drain.log 2>&1 || setup_failed "$(cat drain.log)"
saved=$SECONDS; sleep 2
echo "the controllers:"; desk route s1 s2
echo "the mirror:"; desk route s1 s2 --mirror $MIRROR | tee answer.log
grep -q '^version' answer.log || setup_failed "the mirror does not answer"
grep -qE '^version [0-9]+, fresh' answer.log || { echo "right: the mirror is stale"; exit 0; }
await 30 STALE\|stale desk route s1 s2 --mirror $MIRROR
echo "BUG: under a promise of 500 ms, the mirror gave a fresh route over a drained link for about $((SECONDS - saved)) s"; exit 1
