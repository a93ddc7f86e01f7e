#!/bin/bash
# A running controller's files are put back, replaced, damaged or hidden, in one way after another.
# Right: each time it stops with an error, and after a start it votes again. CONTROL=1: its files are only read, linked and given another mode, and it goes on.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; DATA=t/c1/data
ended() { ! kill -0 ${PID[c1]}; }
if control; then
	must cp -al $DATA linked; must chmod -R g+r $DATA; must ctl backup t/c1 $DATA/nightly; must change --rate 5001; sleep 2
	ended 2> /dev/null && bug "it stopped for nothing: $(tail -n 1 c1.log)"
	well; right "it goes on"
fi
rate=5000
while read -r harm <&3; do
	rm -rf copy; signal STOP c1; must cp -a $DATA copy; signal CONT c1
	must change --rate $((++rate)); await 20 says $rate ctl plan show || unfit "the change does not show"
	await 20 eval '! diff -rq copy $DATA | grep -c wal | grep -qx 0' || unfit "c1 has not written its log"
	must eval "$harm"
	await 20 ended || bug "it goes on after: $harm"
	wait ${PID[c1]} && bug "it ends with status 0 after: $harm"
	start c1; await 60 says '2 more may fail' ctl status || bug "it does not return after: $harm"
done 3<<'END'
cp -a copy/. $DATA
cp -r --remove-destination copy/. $DATA
tar -C copy -cf - . | tar -C $DATA -xf -
mv copy/*.wal $DATA
rm $DATA/lock
for f in $DATA/*.wal; do dd if=/dev/zero of=$f bs=1 count=1 seek=600 conv=notrunc; done
mount --bind copy/owner $DATA/owner; await 20 ended; umount $DATA/owner
mv $DATA gone; mv copy $DATA
mount --bind copy $DATA
END
right "each change stops it"
