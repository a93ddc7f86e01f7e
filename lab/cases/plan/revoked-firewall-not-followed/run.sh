#!/bin/bash
# The operators revoke the firewall that a service passes, while the switches take no orders. So the service goes on through it.
# Right: apply says that the change is not yet in force, or not known to be. CONTROL=1: the change takes the firewall's role away instead.
. "$(dirname "$0")/../lib.sh"
switches w,west,edge hub,west,core fw,west,firewall fw2,west,firewall e,east,edge
links w,1,hub,1,2 hub,2,fw,1,2 hub,3,e,1,3 hub,4,fw2,1,5
policies west,east,firewall; services pay,10.2.0.0/24,w,e
lab
await 30 says '^delivered at e' ctl trace pay && says '^fw ' ctl trace pay || unfit "the service does not pass fw"
agents=$(ps ax -o pid,args | awk '$3 == "switches" {print $1}') # This namespace has only the case's processes.
kill -STOP $agents || unfit "cannot pause the switches"
if control; then change --switch fw,west,core; else change --revoke fw; fi > applied
cat applied; ctl service status; ctl audit
says '^fw ' ctl trace pay && says '^bypass +pay' ctl audit || unfit "the service has left fw"
grep -q 'NOT YET' applied && right "apply warns"
bug "the service passes only a revoked firewall, and apply says only that the change is certified"
