#!/bin/bash
# needs: cores=2 seconds=90
# Promise (using/bandwidth.md): when a link gains room, "services that overbook another link take it first".
# Both ways from w to e have 100M. The operators' "pay" has 80M of the one by a, and "web" 80M of the one by b. An application has 64 services
# of 25M from c, for which w:a has no room. They carry on a dearer link of their own. Then w:a is down for a few seconds, in which
# pay's repair overbooks w:b.
# Right: when the link is back, pay returns to it, and all is as before.
# Instead: one of the 64, which lacked nothing, moves onto the link as it returns, since that is cheaper. pay no longer fits there, and is
# stopped for good, in a network where nothing is broken and which had room for all.
# Cause: internal/controller/paths. work.admit calls work.reclaim only in one round in 16, or if a service asks for room. work.review runs in
# one round in four, and counts the link as free. So it is a race, which pay most often loses. If it wins, the link is
# drained up to five times, since a second failure would make it unsteady.
# CONTROL=1: the application has no services.
[ -n "$INSIDE$2" ] || { echo "usage: run.sh PROGRAMS CHECKOUT"; exit 2; }
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/use/lib.sh"
no_room() { shows no_capacity ctl service status "$1" --json; }
has() { shows "^$1 +$2 +.* 100M +$3 " ctl links; }
network "w,west,edge a,west,core b,west,core c,west,edge e,east,edge" "w-a:1 a-e:1 w-b:5 b-e:5 c-w:1 c-e:20"
customer w host h-w; customer e host h-e; agents
change --capacity w,a,100M --capacity w,b,100M --capacity c,w,50M --service pay,10.2.0.0/24,w,e,$ENDS,bandwidth=80M
within 30 reaches 10.2.0.2 || broken "pay does not carry"
change --service web,10.3.0.0/24,w,e,bandwidth=80M; application shop anywhere,hand-over
within 30 carrying web && goes pay "w a e" && has w b 80M || broken "the paths are not as planned"
if ! control; then
	put shop name,prefix,from,to,bandwidth $(for i in $(seq 64); do echo s$i,10.4.$i.0/24,c,e,25M; done) > /dev/null
	within 30 carrying shop/s64 && has w a 80M || broken "the application's services do not carry"
fi
sleep 11

ONCALL="--key t/operators/oncall.key"
repaired() { goes pay "w b e" && ! shows on_backup ctl service status pay --json; }
for round in 1 2 3 4 5 6; do
	say "w:a goes"
	if [ $round = 1 ]; then at a ip link set dev w down; else ctl drain w a --force $ONCALL > drain.log 2>&1 || broken "$(cat drain.log)"; fi
	within 20 repaired || broken "pay was not repaired"
	sleep 1; say "w:a returns"
	if [ $round = 1 ]; then at a ip link set dev w up; else ctl undrain w a $ONCALL > drain.log 2>&1 || broken "$(cat drain.log)"; fi
	within 20 usable w a || broken "the link did not return"
	within 10 goes pay "w a e" || break
	say "pay is back"; sleep 1; control && break
done
ctl links | tail -n 6
if ! goes pay "w a e" && within 45 no_room pay; then
	say "pay is down"; sleep 3; ctl links | tail -n 6; ctl service status
	reaches 10.2.0.2 || bug "after a short outage of a link, services that carried elsewhere took its room, and the operators' oldest service is stopped"
fi
goes pay "w a e" && reaches 10.2.0.2 || broken "pay is neither back nor down"
right "pay is back on its link"
