#!/bin/bash
# An earlier cairnctl drafts a change for a cluster under this release's rules. That can never commit.
# Right: `plan apply` says so, and names the cause. CONTROL=1: this release drafts it, and it commits.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster
control && DESK=$BIN || DESK=$RELEASED
BIN=$DESK must ctl plan draft f --rate 4321; sign f
ctl plan apply f > apply.log 2>&1; status=$?; cat apply.log
control && { [ $status = 0 ] && right "it commits"; bug "it is refused"; }
[ $status = 1 ] && grep -q 'an earlier cairnctl' apply.log && ! grep -q 'again is safe' apply.log && right "it is refused for good, with the cause"
bug "a change that can never commit is called safe to apply again"
