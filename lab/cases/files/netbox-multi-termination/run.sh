#!/bin/bash
# NetBox's table export joins a cable's several ends with commas. Here spine1 has one breakout cable, to leaf1 and leaf2.
# Right: no invented switch or port. The row is refused, split, or left out with a note.
[ -x "$1/cairnctl" ] || { echo "usage: run.sh PROGRAMS [CHECKOUT]"; exit 2; }
BIN=$(realpath "$1"); cd "$(dirname "$0")"; out=$(mktemp -d); trap 'rm -rf "$out"' EXIT
"$BIN/cairnctl" import cables.csv "$out" || exit 0
cat "$out/switches.csv" "$out/links.csv"
! grep -qE 'leaf1-leaf2|eth1,eth2' "$out/switches.csv" "$out/links.csv"
