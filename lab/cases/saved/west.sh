# Sourced by the cases on a removed quorum behind a cut, as in cut-off-removed-quorum-saves.
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
SIX="c1 c2 c3 c4 c5 c6"
# six_in_the_west: c1 to c6 run in the west, and c7 in the east. The readers noc and stolen are admitted.
six_in_the_west() {
	local c port=9000
	sides; triangle
	found --at=dc1=10.9.0.1:74{0,1,2}0 --at=dc2=10.9.0.1:74{3,4,5}0 --at=dc3=10.9.0.2:7460
	newcomers 10.9.0.2 1 2 3 4 5 6
	for c in c7 n1 n2 n3 n4 n5 n6; do sed -i "/^metrics *=/d; 1i metrics = \"127.0.0.1:$((++port))\"" t/$c/cairn.toml; done
	mkdir before after; RUNTIME_DIRECTORY=$PWD/before start_west $SIX; start c7; well; reader stolen; reader noc
}
# six_return: the west goes dark, an order replaces the six, and they reboot behind the cut.
six_return() {
	sleep 1; crash $SIX; sleep 2; line down
	must ctl recover draft recovery --remove ${SIX// /,} --add new --accept-loss; sign_order recovery
	join_order recovery n1 n2 n3 n4 n5 n6; must ctl recover apply recovery; well; sleep 2
	RUNTIME_DIRECTORY=$PWD/after start_west $SIX
	await 20 west_as noc link a 1 --linearizable || unfit "the six save nothing"
}
mend() { stop $SIX; line up; sleep 2; }
# alerted: three controllers count a lost version
alerted() { [ $(for port in $(seq 9001 9007); do curl -sf http://127.0.0.1:$port/metrics; done | awk '/^cairn_outlived_total/ && $NF > 0' | wc -l) -ge 3 ]; }
