#!/bin/bash
# needs: cores=1 seconds=150
. "$(dirname "$0")/../lib.sh"
build trickle
behind() { echo $(($(metric c2 'cairn_version ') - $(metric c1 'cairn_version '))); }
# A hitch of 50 ms in the mock's rhythm sets c1 free, so one good try proves little.
for try in 1 2; do
	cluster c1 c2 c3 c5 c6 c7
	mock ${CONTROL:+-gone}; sleep 2 # The mock is c4, which c1 asks third of its six peers.
	stop c1; sleep 15 # 300 blocks go by.
	# Over 4 MiB of blocks follow, so the honest peers tell c1 that those which it lacks are gone.
	timeout 60 ./mock -key t/switches/a.key || setup_failed "the switch's flows were not saved"
	sleep 1; mock_runs
	start c1; began=$SECONDS
	await 10 '^cairn_version ' get c1 metrics || setup_failed "c1 did not start: $(tail -3 c1.log)"
	first=$(behind)
	await 25 '^cairn_voting 1' get c1 metrics && end="votes after" || end="is $(behind) versions behind (at first $first) after"
	took=$((SECONDS - began)); runs=$(grep -c 'gave a run' mock.log); mock_runs
	echo "c1 $end $took s; c4 gave it $runs runs"
	if [ $took -gt 10 ]; then
		[ $runs -gt 0 ] || setup_failed "c1 is slow, though the mock gave it nothing: $(tail -3 c1.log)"
		too_late "one peer keeps c1 from catching up"
	fi
	stop "${!PID[@]}"; rm -r t ./*.log
done
