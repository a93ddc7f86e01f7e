#!/bin/bash
# needs: seconds=60
# operating/recovery.md: "status, plan show and plan draft name the lost changes". The removal of a key is certified before the west goes
# dark, and the recovery keeps it. The six return behind the cut, and the west's desk applies the same file again, which is "safe".
# CONTROL=1: it does not apply it again.
# Right: the desk is not told that this change is lost.
# Before the fix: each status says that it "is not in force" and to "make it again", though the key is removed.
# Its cause then: a receipt holds the client's newest certificate, not that of the change, and Folder.Lost (internal/setup/desk/lost.go) goes by that alone.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/saved/west.sh" || exit 2
six_in_the_west
must ctl plan draft removal --remove-key stolen; sign removal; must west_as noc plan apply removal
six_return
control || must west_as noc plan apply removal
mend
as noc status > /dev/null 2> told || unfit "$(cat told)"; cat told
says 'key is not in' as stolen link a 1 || unfit "the recovery has not kept the change"
grep -q '^LOST' told && bug "a change that is in force is called lost"
right "nothing is called lost"
