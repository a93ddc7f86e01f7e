#!/bin/bash
# Promise (`cairnctl service apply --help`): a long file "is checked whole, and then saved in parts. It can safely be run again",
# and `--dry-run` finds what would be refused. A port and VLAN "belongs to the first owner" (docs/using/tenants.md#several-owners).
# An application has 200 customers, each on a VLAN of its own. Later the operators add a service for another prefix to one of those
# customers, as they may. The application then renames its services, with `service apply --prune`. Its dry run passes.
# Right: the services match the file, or else nothing is changed.
# Instead: all 200 removals are saved, and the write with the last 144 puts is refused. Those 144 customers have no service. A second run
# is refused before it sends anything, and so is the old file: the application has lost that port and VLAN for good.
# Cause: Batch.Compare (internal/cli/provision/difference.go) puts every removal first. Once the old service is gone, transaction.owned
# (internal/state/view/circuits.go) takes the new one for a guest at the operators' circuit, and refuses it. rehearsal.put (check.go) lets the
# row pass by r.own, which still has the services that the run is about to remove.
# CONTROL=1: the operators' service is on a VLAN that no customer has.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere
customers() { echo name,prefix,from,from_port,from_vlan,to,to_port,to_vlan,to_mac; for i in $(seq 101 300); do echo "$1$i,10.2.0.0/24,a,p,$i,c,r,$i,06:00:00:00:00:02"; done; }
apply() { as shop service apply "$@" --prune --key shop/application.key > apply.out 2>&1; local status=$?; grep -v '^[-+~] ' apply.out; return $status; }
customers old- > old.csv; customers new- > new.csv
apply old.csv || setup_failed "the first file was not applied"
VLAN=200; [ -z "$CONTROL" ] || VLAN=900
change --service "updates,10.9.0.0/24,b,c,to_port=r,to_vlan=$VLAN,to_mac=06:00:00:00:00:02" > change.log 2>&1 || setup_failed "$(cat change.log)"
[ "$(saved shop)" = 200 ] && ! ctl service list shop | grep -q "operators' services has taken" || setup_failed "a service was displaced"
echo "--- the dry run"; apply new.csv --dry-run || { echo "RIGHT: the file is refused before any change"; exit 0; }
echo "--- the run"; apply new.csv
echo "--- a second run"; apply new.csv
left=$(saved shop); echo "--- the application has $left services"
[ "$left" != 200 ] || { echo "RIGHT: every customer has its service"; exit 0; }
echo "--- the old file"; apply old.csv
echo "BUG: a file that passed its dry run left $((200 - left)) of 200 customers with no service; after the old file the application has $(saved shop)"; exit 1
