#!/bin/bash
# needs: seconds=150
# "Nothing saved is lost if three of seven survive, are honest and have kept their memory", and "if it ran on an empty folder by mistake, put the
# right one back". c2 is down. c1 runs on an empty folder and asks to rejoin. c3, whose disk is slow, goes down when the request is locked and
# not final. (The moment is searched for.) c4 and c5 are lost too. c1 starts on its true folder, and the operators draft a recovery.
# CONTROL=1: c3 goes down before c1 starts.
# Right: c1, c6 and c7 are three survivors, so the draft needs no --accept-loss.
# Instead: it calls c1's true folder an old copy, and refuses.
# Cause: Salvage.isOldCopy (internal/rescue/survivors.go) wants the incarnation that the view at the highest lock names. The folder takes that up
# only while it votes, which takes four peers, and its evidence says nothing of the watermark's note.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
triangle; writes() { await $1 holds true link a 1 --linearizable; }
# asked: c1's watermark ends with a zero byte and an incarnation
asked() { [ $(stat -c %s $mark) -gt $size ]; }
wait_ms=150 step=100 early= late=
for try in $(seq 12); do
	rm -rf t new true recovery runtime/* c?.log; found; newcomers 127.0.0.1 1 2 3 4
	start $ALL; well; stop c1 c2; must writes 20
	mark=$(grep -la t/c1/data runtime/watermark-*); size=$(stat -c %s $mark)
	mv t/c1/data true; mkdir -m 700 t/c1/data
	strace -f -qq -o /dev/null -e signal=none -e trace=fdatasync -e inject=fdatasync:delay_enter=100000 -p ${PID[c3]} 2> strace.log & PID[slow]=$!
	sleep 0.5; control && crash c3
	start c1; end=$((SECONDS + 5)); until asked || [ $SECONDS -ge $end ]; do sleep 0.005; done
	sleep ${wait_ms}e-3; control || crash c3
	sleep 1.5; wait ${PID[slow]}
	if says 'c1 .*voting' ctl status; then
		echo "after $wait_ms ms c1 has rejoined: too late"; late=1; wait_ms=$((wait_ms > step ? wait_ms - step : 10)); crash c1 c4 c5 c6 c7
	else
		crash c1 c4 c5; rm -r t/c1/data; mv true t/c1/data; start c1; must await 20 says 'c1 .*probing' ctl status
		if ! ctl recover draft recovery --remove c2,c3,c4,c5 --add new > draft.log 2>&1; then
			tail -n 1 draft.log; grep -q 'old copy .* for c1' draft.log || unfit "the draft fails for another reason"
			bug "three controllers survive with all their votes, and the draft calls one an old copy"
		fi
		control && right "the draft needs no --accept-loss"
		echo "after $wait_ms ms the draft is made"; early=1; wait_ms=$((wait_ms + step)); crash c1 c6 c7
	fi
	step=$((step > 60 ? step * 2 / 3 : 40))
done
[ -n "$early" ] && [ -n "$late" ] || unjudged "the moment of the request was not found"
right "the draft was made each time"
