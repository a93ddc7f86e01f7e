#!/bin/bash
# A cluster that an earlier release founded is finalized. Right: `history` says what that change did. CONTROL=1: it is a change of the rate.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; BIN=$RELEASED found; start $ALL; well 60; mirror; mirror_fresh 60 || unfit "no mirror"
if control; then
	want='up to 4321 updates'; must change --rate 4321
else
	want='finalize the upgrade'; must await 60 ctl upgrade finalize f; sign f; must await 60 ctl plan apply f
fi
await 60 says 'signed by' ctl history || unfit "the archive lacks the change"
says "$want" ctl history || { ctl history; bug "history does not say what the change did"; }
right "history tells of it"
