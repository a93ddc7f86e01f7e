#!/bin/bash
# A drain of 30 minutes is in force when all controllers lose power for an hour. They boot with their clocks years behind, and NTP then steps them right.
# Right: once every clock is right, so is the cluster's time, and the drain is over. CONTROL=1: they boot with the right time.
# The drain once held that step back, so the cluster's time stayed an hour behind.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; found; mkdir earlier booted; clock "$BIN/cairn" -3600 earlier/cairn; clock "$BIN/cairnctl" -3600 earlier/cairnctl
BIN=$PWD/earlier start $ALL; well; BIN=$PWD/earlier must ctl drain a 2 --for 30m --force $ONCALL; crash $ALL
control && off=0 || off=-86400000; clock "$BIN/cairn" $off booted/cairn
BIN=$PWD/booted start $ALL; well; sleep 2
clock "$BIN/cairn" 0 $(for c in $ALL; do echo ${PID[$c]}; done)
on_time() { [ $(($(date +%s) - $(date -d "$(ctl route a c --json | jq -r .time)" +%s))) -lt 30 ]; }
await 20 on_time && ! says DRAINED ctl status && right "the cluster's time is right, and the drain is over"
says '2 more may fail' ctl status || unfit "the cluster is not well"
date -u +%FT%TZ; ctl status | tail -2; ctl drain a 2 --for 1h $ONCALL
bug "all clocks are right, and the cluster's time is an hour behind"
