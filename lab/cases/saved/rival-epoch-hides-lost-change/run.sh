#!/bin/bash
# needs: seconds=60
# operating/recovery.md: "CairnVersionsLost fires once one of them reaches the cluster, or an admin host that made a change there does. On that
# host, status, plan show and plan draft name the lost changes." The six, back behind the cut, remove c7, which they cannot reach, and then a
# stolen key. They are stopped, and the line is mended. The west's desk now knows no controller that runs, so it is given the cluster's trust file.
# CONTROL=1: c7 is not removed.
# Right: the desk is told of the lost removal, and the alert fires.
# Before the fix: status says that all is well, no alert fires, and the key works.
# Its cause then: the receipts are of the six's own epoch 2. Lineage.Misses looks for an order of a later epoch than the certificate's, and the order's is
# 2 as well. Each receipt holds the rival lineage, but Folder.Lost and the client's witness use only its certificate.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/saved/west.sh" || exit 2
six_in_the_west; six_return
control || { must change_by west_as noc -- --remove-controller c7; must await 20 west_as noc link a 1 --linearizable; }
must change_by west_as noc -- --remove-key stolen; cat step.log
mend; cp t/trust noc/trust
must as noc link a 1 --linearizable
{ as noc status; as noc plan show; } > shown 2> told; head -n 2 shown; cat told
must as stolen link a 1
await 8 alerted && alert="the alert fires" || alert="no alert fires"
grep -q '^LOST' told || bug "the removal of a key is lost, the desk that made it is not told, and $alert"
alerted || bug "the desk is told, but no alert fires"
right "the desk is told, and the alert fires"
