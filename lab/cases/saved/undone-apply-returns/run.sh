#!/bin/bash
# Promise (`cairnctl service apply --help`): apply makes "an application's services match a file", and its version "is one at which
# the services matched the file". "A dead process's last writes apply before its successor's or not at all."
# No fault. Somebody applies the wrong file, presses Ctrl-C, and at once applies the right one again. The files have 10,000 rows, and the grant has the usual rate.
# Right: when that second run exits with 0, the services match the right file, and stay so.
# Instead: it says "saved at version N" and exits with 0, and hundreds of services have the wrong file's definition, for good.
# Cause: the first run's writes wait at the controllers for the grant's rate, and are saved after it has died. Batch.Compare
# (internal/cli/provision/difference.go) reads the services before that, and counts those rows as unchanged. Difference.Save sends nothing for them,
# sets no condition, and does not compare again, not even when its own writes have lost their numbers to the dead run's.
# CONTROL=1: the second run comes 10 s later.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere,per_switch=10000
N=10000
rows s 1 $N > right.csv; sed 's/,a,c$/,a,b/' right.csv > wrong.csv
APPLY=("$BIN/cairnctl" --config shop/client.toml service apply --key shop/application.key)
wrong() { ctl service list shop --linearizable --json | jq '[.services[] | select(.to == "b")] | length' | grep .; }
"${APPLY[@]}" right.csv > apply.out 2>&1 || setup_failed "$(tail -2 apply.out)"
sleep 3
set -m; "${APPLY[@]}" wrong.csv > wrong.out 2>&1 & first=$!; set +m
await 20 " a +b " ctl service status shop/s1 || setup_failed "the first run saved nothing"
kill -INT $first; wait $first && setup_failed "the first run had ended"
echo "--- the wrong file, interrupted:"; cat wrong.out
[ -z "$CONTROL" ] || sleep 10
"${APPLY[@]}" right.csv > apply.out 2>&1; status=$?
echo "--- the right file, with status $status:"; grep -v '^~' apply.out
[ $status = 0 ] || { echo "RIGHT: the second run does not claim success"; exit 0; }
sleep 4; left=$(wrong) || setup_failed "no list"
[ "$left" = 0 ] || { echo "BUG: apply succeeded, and $left of $N services still go to the wrong switch"; exit 1; }
echo "RIGHT: the services match the file"
