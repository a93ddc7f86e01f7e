#!/bin/bash
# An earlier copy of its archive is put over a running mirror's, in one way after another. The plan is changed before and after each.
# Right: the archive has every change, also after a restart. CONTROL=1 puts no copy back.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; mirror; must mirror_fresh; must await 20 ls t/archive/name
drains=0
drain() { must ctl drain a 1 --reason "work $((++drains))." $ONCALL; must ctl undrain a 1 $ONCALL; must await 60 has $drains; }
has() { says "work $1\." ctl history; }
whole() { local n; for n in $(seq $drains); do has $n || return; done; }
while read -r harm <&3; do
	rm -rf copy; signal STOP mirror; must cp -a t/archive copy; signal CONT mirror
	drain; control || must eval "$harm"; drain
	await 30 whole || { ctl history; bug "the archive lacks a change after: $harm"; }
done 3<<'END'
cp -a copy/. t/archive
cp -a --remove-destination copy/. t/archive
tar -C copy -cf - . | tar -C t/archive -xf -
mv t/archive gone; mv copy t/archive
mount --bind copy t/archive
END
await 30 says '^cairn_mirror_missing_versions 0$' curl -s http://127.0.0.1:7480/metrics || bug "versions stay missing"
stop mirror; mirror; must mirror_fresh
whole && right "the archive has every change"
bug "the archive lacks a change after a restart"
