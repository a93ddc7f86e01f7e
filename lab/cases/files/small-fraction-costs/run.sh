#!/bin/bash
# Weights below 0.0015, such as 1/Mbit/s or delays in seconds. The way a-b-c (0.0002) is five times cheaper than a-c (0.001).
# Right: that order is kept, or the file is refused.
[ -x "$1/cairnctl" ] || { echo "usage: run.sh PROGRAMS [CHECKOUT]"; exit 2; }
BIN=$(realpath "$1"); cd "$(dirname "$0")"; out=$(mktemp -d); trap 'rm -rf "$out"' EXIT
"$BIN/cairnctl" import net.gml "$out" || exit 0
cat "$out/links.csv"
awk -F, 'NR>1{c[NR]=$5} END{exit !(c[4]>c[2]+c[3])}' "$out/links.csv"
