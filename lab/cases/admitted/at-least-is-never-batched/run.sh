#!/bin/bash
# 200 goroutines share a Client, and ask for routes with AtLeast a version that it passed long ago. The same run first asks without, as its control.
# Right: they get at least a fifth as many answers as without.
PROGRAM=../admitted/at-least-is-never-batched
. "$(dirname "$0")/../cluster.sh"
triangle; lab
counts=$("$W/program" t/client.toml) || unfit "the program failed"
read -r plain bounded <<< "$counts"; echo "routes in 3 s: $plain without AtLeast, and $bounded with it"
[ "$plain" -gt 1000 ] || unfit "too few routes are answered"
[ $((5 * bounded)) -ge "$plain" ] || too_late "questions with AtLeast are not batched"
right "questions with AtLeast are batched too"
