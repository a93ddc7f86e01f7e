#!/bin/bash
# A yEd drawing: sw1 has a second label (its model), and both switches stand in a group box.
# Right: the switches are sw1 and sw2, and nothing else.
[ -x "$1/cairnctl" ] || { echo "usage: run.sh PROGRAMS [CHECKOUT]"; exit 2; }
BIN=$(realpath "$1"); cd "$(dirname "$0")"; out=$(mktemp -d); trap 'rm -rf "$out"' EXIT
"$BIN/cairnctl" import net.graphml "$out" || exit 1
cat "$out/switches.csv"
[ "$(tail -n +2 "$out/switches.csv" | cut -d, -f1 | sort | xargs)" = "sw1 sw2" ]
