#!/bin/bash
# The founding reader's key is replaced. Later c3 gets an empty disk, and a slow caller with the removed key asks it as it starts.
# CONTROL=1: c3 restarts with its disk.
# Right: the removed key gets nothing that was saved after its removal.
. "$(dirname "$0")/../lib.sh"
export RUNTIME_DIRECTORY=$W/run
change() {
	{ ctl plan draft "$@" && ctl plan sign $1 --key t/operators/operator1.key && ctl plan sign $1 --key t/operators/operator2.key &&
		{ ctl plan apply $1 || [ $? = 3 ]; }; } > change.log 2>&1 || setup_failed "$(cat change.log)"
}
found 4; start $ALL; well
url=$(ctl credentials old.pem | grep -w c3 | grep -oP 'https://\S+'); [ -n "$url" ] || setup_failed "no address of c3"
ctl keygen reader new new > keygen.log 2>&1 || setup_failed "$(cat keygen.log)"
change add --add new/new.pub
sed -i "s|^key *=.*|key = \"$W/new/key\"|" t/client.toml
change remove --remove-key reader
change later --switch s1,west,proxy
# ask SECONDS: a plain call, whose body comes that much later
ask() { { printf '{'; sleep "$1"; echo '"name": "s1"}'; } | curl -sS -m 20 --insecure --cert old.pem -H 'Content-Type: application/json' -X POST -T - "$url/cairn.v1.ViewService/Switch" 2>&1; }
ask 0 | grep -q proxy && setup_failed "the key still reads"
stop c3; [ -n "$CONTROL" ] || rm -r t/c3/data
# Its disk is slow, which stands in for the seconds that a large view takes to fetch and save.
strace -f -qq -o /dev/null -e signal=none -e trace=fdatasync -e inject=fdatasync:delay_enter=100000 -D "$BIN/cairn" controller --config t/c3/cairn.toml >> c3.log 2>&1 & PID[c3]=$!
for _ in $(seq 2000); do (: < /dev/tcp/127.0.0.1/${url##*:}) 2> /dev/null && break; sleep 0.01; done
answer=$(ask 6); echo "$answer" | cut -c1-400
await 20 '^version' ctl switch s1 --from c3 || setup_failed "c3 has not caught up"
case $answer in *proxy*) echo "BUG: a removed key has read the present view"; exit 1; esac
echo "right: the removed key is refused"
