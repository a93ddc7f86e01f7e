#!/bin/bash
# Promise (docs/using/applications.md): a long file "is checked whole, as the controllers would", and `--dry-run` "finds what would be refused".
# An application has 150 services with no first port, and a summary route for each of 800 VLANs. Another owner has one unrelated service at
# that switch. The application moves its 800 customers to new VLANs, with `service apply --prune`. Nothing else writes meanwhile.
# Right: the services match the file, or else nothing is changed.
# Instead: the dry run passes. The run removes all 800, as the default per_switch quota needs, and then most of its puts are refused.
# Cause: Rehearsal.Try (internal/state/view/rehearsal.go) applies the writes a second apart, so each has the whole of stepsPerSecond
# (conflict.go) for its searches. provision.send sends up to eight at once, which share one second's, and it gives up at TooManyOverlaps.
# CONTROL=1: the other owner's service starts at another switch, so no search is long.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere; grant other anywhere
file() {
	echo name,prefix,from,from_port,from_vlan,to
	for i in $(seq 150); do echo "site$i,10.0.$i.0/24,a,,,c"; done
	for i in $(seq $1 $(($1 + 799))); do echo "vlan$i,10.0.0.0/8,a,p,$i,c"; done
}
apply() { as shop service apply "$@" --prune --key shop/application.key > apply.out 2>&1; local status=$?; grep -v '^[-+~] ' apply.out; return $status; }
file 101 > old.csv; file 1101 > new.csv
apply old.csv || setup_failed "the first file was not applied"
AT=a; ! control || AT=b
printf '%s\n' name,prefix,from,to "backup,172.16.0.0/24,$AT,c" > other.csv
put other other.csv || setup_failed "the other owner's service was not saved"
echo "--- the dry run"; apply new.csv --dry-run || right "the file is refused before any change"
echo "--- the run"; apply new.csv
left=$(saved shop)
[ "$left" = 950 ] || bug "a file that passed its dry run was refused after its removals, and left $((950 - left)) of 800 customers with no service"
right "every customer has its service"
