#!/bin/bash
# One controller's clock is five minutes ahead, and two others are down. The operators then apply a change of the plan.
# Right: the change is certified, and a drain commits afterwards. CONTROL=1: the clock is right.
# It once took the change for overdue, and every new leader proposed that again, so nothing committed for two minutes.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; found; mkdir fast; control && ahead=0 || ahead=300; clock "$BIN/cairn" $ahead fast/cairn
start c1 c2 c3 c4 c5 c6; BIN=$PWD/fast start c7; well; stop c5 c6
await 30 says ' 0 more may fail' ctl status || unfit "no bare quorum"
must ctl drain a 2 --force $ONCALL; must ctl undrain a 2 $ONCALL
must ctl plan draft dearer --wire a,2,c,2,60; sign dearer
ctl plan apply dearer --timeout 20s || bug "the change is not certified"
await 10 ctl drain a 2 --force --timeout 5s $ONCALL && right "writes go on"
ctl status
bug "five honest controllers are connected, and take no write after the change"
