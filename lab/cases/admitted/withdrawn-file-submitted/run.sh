#!/bin/bash
# The remainder of withdrawn-file-applied. The last reader's key is lost, so the operators sign a change that admits a new one. One of them
# then withdraws it. With no reader, that can only go into the file. A colleague gives that same file to 'cairn controller --submit'.
# Right: the key is not admitted. CONTROL=1: the reader's key is found again, and the file is given to 'plan apply'.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
mv t/key lost.key
must ctl keygen reader noc2 noc2; cp t/trust noc2/; must ctl backup t/c1 nightly.bak
must ctl plan draft fix --backup nightly.bak --add noc2/noc2.pub; sign fix
must ctl plan withdraw fix --key t/operators/operator3.key --offline
says WITHDRAWN ctl plan check fix || unfit "the file holds no withdrawal"
if control; then
	mv lost.key t/key; ctl plan apply fix
else
	stop c1; "$BIN/cairn" controller --config t/c1/cairn.toml --submit fix > submit.log 2>&1 &
fi
await 15 as noc2 links || right "the key is not admitted"
grep 'given at the start' submit.log
bug "a controller committed a change from a file that holds its withdrawal, and the key now reads the view"
