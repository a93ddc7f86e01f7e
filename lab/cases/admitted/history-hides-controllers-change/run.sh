#!/bin/bash
# The operators move c7 to another site and address, and then give c2 a new key by a pardon.
# Right: history says what each change did: it has the new address, and the new key. CONTROL=1: two readers' keys are added instead.
. "$(dirname "$0")/../cluster.sh"
key() { tail -1 $1 | cut -d, -f2; }
triangle; cluster; mirror; must mirror_fresh
if control; then
	reader one; reader two; wanted=($(key one/one.pub) $(key two/two.pub))
else
	must change --move-controller c7,dc9=127.0.0.1:7610; well
	must ctl rekey t/c2; must change --pardon c2 --add t/c2/c2.pub; wanted=(127.0.0.1:7610 $(key t/c2/c2.pub))
fi
must await 20 holds '.events | length == 2' history
must ctl history; cat step.log
for text in "${wanted[@]}"; do grep -qF -- "$text" step.log || bug "history gives a move and a pardon as the same list of seven names, and lacks $text"; done
right "history has the content of both changes"
