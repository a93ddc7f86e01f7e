#!/bin/bash
# Promise: writes keep their order, "also with a shared key". docs/reference/limits.md excepts this case.
# Two processes share a key. The first's write loses its number to the second's, and is signed again. Just then its network stalls, and its caller
# gives up with ErrUnconfirmed. After that the second puts the same service, and has its receipt. Then the network is back.
# Right: the service stays as the later, confirmed write left it.
# Instead: the older write overwrites it, in about every other round.
# Cause: numbering.admit (client/writes.go) lets the lost write leap, and Editor.keepsOrder (internal/state/view/write.go) voids a leap only
# if a run began among the numbers leapt. The second holder's write goes on with its run, and begins none.
# CONTROL=1: the network does not stall a second time.
# needs: cores=2 seconds=70
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere
timeout 150 "$PROBE"; status=$?
[ $status -le 1 ] || exit 2; exit $status
