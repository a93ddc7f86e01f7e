#!/bin/bash
# run.sh SCHEDULE SEED DIR [PRESET] plays a storm with the faults of SCHEDULE.csv, services and a mirror, in a
# new folder DIR. cairn-lab and cairnctl must be on the PATH.
set -euo pipefail
schedule=$1 seed=$2 dir=$3 preset=${4:-meridian}

# recover does the operators' part, between the schedule's last kill and its restart.
recover() {
	until grep -q 'kill c7' "$dir/log"; do sleep 0.1; done
	sleep 0.5
	cd "$dir/out/run"
	name=$(cairnctl recover begin recovery | awk 'NF { last = $NF } END { print last }')
	printf '%s\n' c4 c5 c6 c7 | xargs -P 4 -I @ cairnctl recover seal @ @.sealed --for "$name"
	cairnctl recover draft recovery ./*.sealed --remove c1,c2,c3
	cairnctl recover sign recovery --key operators/operator1.key
	cairnctl recover sign recovery --key operators/operator2.key
	printf '%s\n' c4 c5 c6 c7 | xargs -P 4 -I @ cairnctl recover apply recovery @
}

mkdir "$dir"
cairn-lab gen "$preset" "$dir/net" --seed "$seed" --seconds 60 --services 1000 >"$dir/log"
cp "$(dirname "$0")/$schedule.csv" "$dir/net/faults.csv"
if [ "$schedule" = recovery ]; then
	recover >"$dir/recovery.log" 2>&1 &
	trap 'kill $! 2>/dev/null || true' EXIT
fi
cairn-lab drill "$dir/net" --out "$dir/out" --rtt 10,20,25 --mirror | tee -a "$dir/log"
