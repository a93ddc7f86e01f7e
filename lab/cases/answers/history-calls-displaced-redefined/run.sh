#!/bin/bash
# Promise: `service history` lists each change of state, path or definition, with its cause (operating/mirror.md#why-was-this-customer-down-at-0312).
# An application puts a service once. The operators then add one that overlaps it, which displaces it.
# Right: the history has one definition, and gives the operators' service as the cause of the change.
# Instead: it says that the service "was redefined", as it was before, though its owner wrote nothing.
# Cause: step.causes (internal/mirror/causes.go) takes any difference of the stored service for a new definition, and displacing clears its number.
# CONTROL=1: the operators' service has another prefix.
# needs: cores=2 seconds=30
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; mirror; mirror_fresh || setup_failed "$(cat mirror.log)"; grant shop anywhere
printf '%s\n' name,prefix,from,to web,10.1.0.0/24,a,c > services.csv
put shop services.csv || setup_failed put
prefix=10.1.0.0/24; ! control || prefix=10.9.0.0/24
change --service portal,$prefix,a,c > change.log 2>&1 || setup_failed "$(cat change.log)"
await 20 portal ctl service status portal --mirror $MIRROR --linearizable; sleep 1
ctl service history shop/web > history.log 2>&1 && grep -q 'it was created' history.log || setup_failed "$(cat history.log)"
grep -A 1 -B 1 'it was' history.log
grep -q redefined history.log && bug "the history says that a service was redefined, which its owner put once"
right "the history has one definition"
