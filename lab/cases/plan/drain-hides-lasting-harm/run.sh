#!/bin/bash
# While the switch s is drained for work, a change removes its only link, or with HARM=service adds a policy that a service cannot obey within its max_cost.
# Right: the preview or apply names the harm, which outlasts the drain. CONTROL=1: there is no drain.
. "$(dirname "$0")/../lib.sh"
switches a,west,edge b,west,core s,east,edge fw,west,firewall; links a,1,b,1,10 b,2,s,1,10 b,3,fw,1,10
flags="--unwire s,1" named='CUT OFF|cut off' force=
if [ "$HARM" = service ]; then
	table services name,prefix,from,to,max_cost pay,10.2.0.0/24,a,s,25
	flags="--policy west,east,firewall" named='STOPPED|stop pay' force=--force
fi
lab
works() { if [ "$HARM" = service ]; then says 'carrying 1' ctl service status; else ctl route a s > route.log && ! grep -q 'no route' route.log; fi; }
await 30 works || unfit "it does not work before the change: $(ctl route a s)"
control || ctl drain s --reason 'new line card' $force $ONCALL || unfit "cannot drain"
ctl plan draft change $flags > shown || unfit "cannot draft"
sign change; ctl plan apply change >> shown 2>&1; cat shown
grep -qE "$named" shown && right "the harm is named"
grep -q certified shown && ctl undrain s $ONCALL || unfit "cannot apply, or cannot undrain"
await 8 works && unfit "the change did no harm"
bug "the harm outlasts the drain, and neither the signers nor apply saw it"
