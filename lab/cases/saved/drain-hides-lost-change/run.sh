#!/bin/bash
# needs: seconds=60
# operating/recovery.md: on an admin host that made a change with removed controllers, "status, plan show and plan draft name the lost changes".
# The west's desk is told that the removal of a stolen key is certified. The line is mended, and its first command is a drain.
# CONTROL=1: there is no drain.
# Right: the drain, or the status after it, names the lost change.
# Before the fix: no command ever names it, and the key works.
# Its cause then: Folder.Lost (internal/setup/desk/lost.go) stops at the newest receipt that the cluster has, and drain does not call tellLost.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/saved/west.sh" || exit 2
six_in_the_west; six_return
must change_by west_as noc -- --remove-key stolen; cat step.log
mend
control || as noc drain a 1 $ONCALL --for 1h --reason splice > told 2>&1 || unfit "$(cat told)"
{ as noc status; as noc plan show; } >> told 2>&1
must as stolen link a 1
grep -m 1 '^LOST' told && right "the desk is told"
await 5 alerted && echo "CairnVersionsLost fires."
bug "the removal of a key is lost, and after a drain neither status nor plan show names it"
