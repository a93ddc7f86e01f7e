#!/bin/bash
# Promise: a grant's rate=N bounds its "puts and removals a second. The rest wait" (using/applications.md#granting).
# An application with rate=1 runs `service put` again and again, with 256 new rows each time.
# Right: the first write is saved whole, and the second waits for about 256 s.
# It was: up to seven were saved within seconds, which is half an hour of the rate.
# Each home kept a credit of its own, and the client's offers to the other controllers found each that had not carried the application.
# CONTROL=1: small writes have just reached every controller.
# needs: cores=2 seconds=70
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere,per_switch=5000,rate=1
if control; then
	rows small 5000 5002 > small.csv
	for i in {1..9}; do put shop small.csv > /dev/null || setup_failed "a small write fails"; done
fi
for ((writes = 0; writes < 8; writes++)); do
	rows s $((writes * 256 + 1)) $((writes * 256 + 256)) > rows.csv
	timeout $((writes ? 8 : 40)) "$BIN/cairnctl" --config shop/client.toml service put rows.csv --key shop/application.key || break
	[ $writes != 0 ] || began=$SECONDS
	ended=$SECONDS
done
[ $writes -gt 0 ] || setup_failed "no write was saved"
[ $writes = 1 ] || bug "with rate=1, $((writes * 256)) puts were saved within $((ended - began + 1)) s"
right "the second write waits"
