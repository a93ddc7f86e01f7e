#!/bin/bash
# Services are laid, and get their bypasses some versions later. An archiving mirror is asked for their status at a version from in between,
# just after a question about a later version. CONTROL=1: just after one about an earlier version.
# Right: the answer is the same as before.
. "$(dirname "$0")/../cluster.sh"
past() { ctl service status --mirror 127.0.0.1:7480 --version $1 --json | jq -c '{carrying, protected}'; }
switches w,west,edge fw,west,firewall f2,west,firewall m,east,core n,east,core e,east,edge
links w,1,fw,1,10 w,2,f2,1,12 fw,2,m,1,5 f2,2,n,1,5 m,2,n,2,3 m,3,e,1,4 n,3,e,2,9 fw,3,f2,3,2
policies west,east,firewall; services pay,10.2.0.0/24,w,e back,10.1.0.0/24,e,w
lab; mirror; must mirror_fresh; must await 30 holds '.protected == 2' service status
later=$(ctl service status --json | jq .version); sleep 8; stop mirror; mirror; must mirror_fresh
for version in $(seq $later); do first=$(past $version); [ "$(jq '.carrying > .protected' <<< "$first")" = true ] && break; done
[ $version -lt $((later - 2)) ] || unfit "no version has a service with no backup path"
past $((later - 1)) > /dev/null # The mirror keeps the last two versions that it has rebuilt.
control && other=1 || other=$later
echo "version $version: $first"; echo "version $other: $(past $other)"
again=$(past $version); echo "version $version: $again"
[ -n "$again" ] || unfit "the mirror does not answer"
[ "$again" = "$first" ] && right "the version has one status"
bug "a service that had no backup path is called protected"
