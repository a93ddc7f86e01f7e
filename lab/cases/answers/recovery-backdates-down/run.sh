#!/bin/bash
# Promise: `--at` reads the version that "was the newest at some time". "Working paths carry throughout" a recovery.
# A site is lost, and the cluster has no quorum for 25 s. The service is protected, and nothing happens to it. Then the cluster is recovered, with no loss.
# Afterwards somebody asks how the service stood 5 s into the outage, 20 s before the recovery was even begun.
# Right: as `service status` said at that time (protected, stale), or that it is not known, as `service history` says.
# Instead: "down: a switch is not back from a recovery". Every service is shown as down for the whole outage.
# Cause: a recovery's version bears the time of the last one that it keeps. service.VersionAt (internal/mirror/service.go) takes the last version
# that is dated before the time, and walk.show (internal/mirror/archive/walk.go) passes over a recovery's only after a loss.
# CONTROL=1: the site returns, and there is no recovery.
# needs: cores=2 seconds=60
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/lib.sh"
network; printf '%s\n' name,prefix,from,to pay,10.2.0.0/24,a,c > net/services.csv
lab; plain; mirror; mirror_fresh || setup_failed "the mirror is not fresh"
await 20 ' protected ' ctl service status pay || setup_failed "the service is not protected"; sleep 2
crash c1 c2 c3; sleep 5
then=$(date -u +%FT%TZ); echo "--- at $then:"; ctl service status pay | tee then.out; grep -q ' protected ' then.out || setup_failed "the service was not protected"
sleep 20
if [ -n "$CONTROL" ]; then start c1 c2 c3; else recover 2> /dev/null; fi
await 40 ', fresh' ctl service status pay --mirror $MIRROR && await 20 ' protected ' ctl service status pay --linearizable || setup_failed "the cluster is not back"; sleep 2
echo "--- afterwards, with --at $then:"; ctl service status pay --at $then 2>&1 | tee at.out
echo "--- its history:"; ctl service history pay --since '35s ago' | head -7
! grep -q ' down ' at.out || { echo "BUG: the archive says that the service was down at a time when it was protected"; exit 1; }
echo "RIGHT: the archive does not call it down"
