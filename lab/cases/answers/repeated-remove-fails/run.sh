#!/bin/bash
# Promise: "A write is safe to repeat ... it is no error to remove one that is absent" (using/applications.md#writing-services).
# The operators and an application each have a service named "web", with other prefixes. The application removes its own, and later
# runs `service remove web mail`, as a job does that starts again after it got half way.
# Right: it exits with 0, and "mail" is gone.
# Instead: it exits with 1, calls "web" a service of the operators, and removes nothing, however often it is run.
# Cause: call.checkRemovals (internal/cli/read/put.go) takes any absent name that the operators also use for a slip. No flag overrules it.
# CONTROL=1: the operators' service has another name.
# needs: cores=2 seconds=30
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere
theirs=web; ! control || theirs=portal
change --service $theirs,10.9.0.0/24,a,c > change.log 2>&1 || setup_failed "$(cat change.log)"
printf '%s\n' name,prefix,from,to web,10.1.0.0/24,a,c mail,10.2.0.0/24,a,c > services.csv
put shop services.csv || setup_failed put
remove() { sleep 1; as shop service remove "$@" --key shop/application.key; }
remove web || setup_failed "the first removal fails"
remove web mail > again.log 2>&1; status=$?
cat again.log
grep -q "service of the operators" again.log && bug "a repeated removal exits with $status, and leaves $(saved shop) service that it names"
[ $status = 0 ] && [ "$(saved shop)" = 0 ] || setup_failed "the second removal fails for another reason"
right "the removal can be repeated"
