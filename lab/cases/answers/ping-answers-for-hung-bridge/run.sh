#!/bin/bash
# Promise (docs/using/services.md#ping): a probe goes as a customer's packet does, and "the command fails if no probe arrives".
# A line joins two ports of one switch. That switch's ovs-vswitchd hangs, while its agent runs on.
# Right: "service ping" fails, as it does if the daemon is dead.
# Instead: it prints "8 sent, 8 received, 0% lost", and exits with 0, though no frame passes.
# Cause: Prober.pass in agent/internal/probe/probe.go answers such a probe within the agent. driver.Rule in agent/internal/bridge/probes.go asks only whether
# there is a connection to the bridge, and that outlasts a hang by about 30 s.
# CONTROL=1: the daemon is killed.
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/use/lib.sh"
network "w,west,edge e,east,edge" "w-e:1"
customer w host h-w; customer w other h-e; agents
change --service bank,e-line,w,w,from_port=host,to_port=other
within 30 reaches 10.2.0.2 && ctl service ping bank > /dev/null || broken "the line carries nothing"
if control; then end KILL vswitchd-w; else kill -STOP "${PID[vswitchd-w]}"; fi
sleep 5
reaches 10.2.0.2 && broken "the line still carries"
ctl service ping bank || right "the ping fails"
bug "the ping says that nothing is lost, of a line whose bridge has hung"
