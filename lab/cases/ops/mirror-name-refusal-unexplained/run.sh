#!/bin/bash
# An operator names a mirror by its host name, as in `--mirror mirror1:7480`, and mirror.toml does not list that under `hosts`.
# Right: the read works, since the caller proves its key by TLS, or the error says to list the name. CONTROL=1: the name is listed.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
triangle; cluster; echo '127.0.0.1 localhost mirror1' > hosts; must mount --bind hosts /etc/hosts
control && sed -i 's/^# hosts = .*/hosts = ["mirror1"]/' t/mirror.toml
mirror; mirror_fresh || unfit "no mirror"
ctl route a c --mirror mirror1:7480 > read.log 2>&1 && right "the read works"
cat read.log; grep -q hosts read.log && right "the error names the setting"
grep -q 421 read.log || unfit "it fails for another reason"
bug "the error names neither the cause nor the remedy"
