#!/bin/bash
# A site with 256 watchers of a mirror, over HTTP/1.1 as `cairnctl watch` and the Go client are, loses power. The network is quiet.
# Right: a new watch is taken within 60 s (limits.md: "One that reads nothing for 30 s is dropped"). CONTROL=1: the watchers hang up.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
triangle; cluster; sides; sed -i 's/^listen = .*/listen = "0.0.0.0:7480"/' t/mirror.toml; mirror; mirror_fresh || unfit "no mirror"
cat > watchers.py <<'P'
import selectors, socket, sys
call = b'POST /cairn.v1.MirrorService/Watch HTTP/1.1\r\nHost: 10.9.0.2\r\nContent-Type: application/connect+json\r\nCairn-Token: %s\r\nContent-Length: 7\r\n\r\n\0\0\0\0\2{}'
waiting = selectors.DefaultSelector()
for _ in range(256):
    s = socket.create_connection(('10.9.0.2', 7480)); s.sendall(call % sys.argv[1].encode()); s.recv(4096); waiting.register(s, selectors.EVENT_READ)
print('watching', flush=True)
while True:
    for key, _ in waiting.select(): key.fileobj.recv(65536)
P
nsenter -t $WEST -n python3 watchers.py "$(ctl token)" > watchers.log 2>&1 & PID[watchers]=$!
await 60 grep -q watching watchers.log || unfit "$(cat watchers.log)"
watch() { timeout 3 "$BIN/cairnctl" --config t/client.toml watch; }
says resource_exhausted watch && full=1
control || { must west ip addr flush dev west; must ip neigh replace 10.9.0.1 lladdr 02:00:00:00:00:01 dev east; }
crash watchers
await 60 says '^version' watch && right "a new watch is taken"
[ -n "$full" ] || unfit "the watch fails for another reason"
watch; bug "60 s after their machines vanished, the watchers still keep their places"
