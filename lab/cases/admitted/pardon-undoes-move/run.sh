#!/bin/bash
# c2 gets its next key from rekey. Before the pardon is drafted, another change moves c2 to a new address. CONTROL=1: that change is of the rate.
# Right: the pardon keeps the addresses that the plan has, or is refused. So is a pardon with --move-controller, unless it does move c2.
OFFLINE=1
. "$(dirname "$0")/../cluster.sh"
triangle; found; must ctl rekey t/c2
if control; then at=127.0.0.1:7410; first=--rate=5001; else at=127.0.0.9:7410; first=--move-controller=c2,dc1=$at; fi
must ctl plan draft first --after t/plan $first
wrong=
ctl plan draft pardon --after first --pardon c2 --add t/c2/c2.pub > after.log && ! grep -q "^+ controller c2 .* $at" after.log && wrong="the pardon moves c2 back to its old address; "
ctl plan draft both --after t/plan --pardon c2 --add t/c2/c2.pub $first > both.log && ! grep -q "^+ controller c2 .* $at" both.log && wrong+="--move-controller is ignored beside --pardon"
grep -h '^. controller' after.log both.log
[ -z "$wrong" ] && right "c2 keeps its address"
bug "$wrong"
