#!/bin/bash
# Promise: with no quorum, "reads return the last certified version tagged as stale".
# Three controllers are down. The example examples/localroutes, which users are to copy, is started.
# Right: it says that its route is stale, as `cairnctl route` does, or gives none.
# Instead: it prints the route just as it prints a fresh one.
# Cause: table.follow in examples/localroutes/main.go never looks at update.Stale. localroutes.py is alike.
# CONTROL=1: no controller is down.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/lib.sh"
go build -C "$CHECKOUT" -o "$W/localroutes" ./examples/localroutes || setup_failed "cannot build the example"
network; lab; plain
[ -n "$CONTROL" ] || { crash c1 c2 c3; await 10 '[Ss][Tt][Aa][Ll][Ee]' ctl route a c || setup_failed "reads are not stale"; }
ctl route a c | head -2 | tee route.out
timeout -s INT 5 ./localroutes t/client.toml a c > local.out 2>&1; echo "localroutes: $(cat local.out)"
if grep -qi stale route.out && grep -q 'a to c' local.out && ! grep -qi stale local.out; then echo "BUG: a stale route is shown with no tag"; exit 1; fi
[ -z "$CONTROL" ] || grep -q 'a to c' local.out || setup_failed "the example gave no route"
echo "RIGHT: no stale route passes for fresh"
