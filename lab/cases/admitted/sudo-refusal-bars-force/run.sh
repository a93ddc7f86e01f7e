#!/bin/bash
# A desk belongs to a user. Root once runs a dry run of a drain there, which would be refused. The user later forces the drain of another switch.
# Right: that drain is certified. CONTROL=1: the user makes the dry run.
. "$(dirname "$0")/../cluster.sh"
triangle; services pay,10.2.0.0/24,a,c; cluster
mkdir desk; cp t/{client.toml,key,trust} t/operators/oncall.key "$BIN/cairnctl" desk; chown -R 65534 desk; cd desk
user() { setpriv --reuid 65534 --regid 65534 --clear-groups ./cairnctl --config client.toml "$@"; }
must user drain a 1 --key oncall.key; must user undrain a 1 --key oncall.key
if control; then must user drain a --dry-run; else must ./cairnctl --config client.toml drain a --dry-run; fi
grep -q 'would be refused' step.log || unfit "the dry run had no objection: $(cat step.log)"
user drain c --force --key oncall.key && right "the user's forced drain is certified"
bug "after one dry run by root, the desk's user cannot force any drain"
