#!/bin/bash
# One switch's region has a stray full stop ("east."), so the west-to-east firewall policy does not cover it.
# Right: init refuses, as it does for "East", or at least names the region.
[ -x "$1/cairnctl" ] || { echo "usage: run.sh PROGRAMS [CHECKOUT]"; exit 2; }
BIN=$(realpath "$1"); cd "$(dirname "$0")"; out=$(mktemp -d); trap 'rm -rf "$out"' EXIT
"$BIN/cairnctl" init net "$out/t" > "$out/log" 2>&1 || exit 0
grep -vE '^(controller|operator|on-call|reader) ' "$out/log"
grep -qF 'east.' "$out/log"
