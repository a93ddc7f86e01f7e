#!/bin/bash
# Promise: of a server's connections, "A new one displaces the longest idle of the key that has the most" (reference/limits.md#readers), so that
# "neither strangers nor a greedy key can keep a reader out" (internal/net/web/ration.go). A mirror takes 1,024. A caller with no key and no token
# keeps 1,024 open, each with a request for /healthz whose body never comes, and opens another when one is closed. CONTROL=1: it keeps 1,000.
# Right: a reader's watch is not cut, and its reads are answered.
# Instead: the watch's connection is usually closed, and most reads fail with "connection reset by peer".
# Cause: ration.follow learns a caller's key only from a *tls.Conn. A mirror's listener gives an optionalConn, so there all callers count as one
# stranger. And nothing times the body of a request that needs no key, so it stays busy, and any reader that is idle for a moment goes before it.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
ulimit -n 4096 || unfit "too few open files"
triangle; cluster; mirror; mirror_fresh || unfit "no mirror"
cat > stranger.py <<'END'
import selectors, socket, sys, time
held = selectors.DefaultSelector()
def call():
    s = socket.create_connection(("127.0.0.1", 7480))
    s.sendall(b"POST /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n"); held.register(s, selectors.EVENT_READ)
for _ in range(int(sys.argv[1])): call(); time.sleep(0.002)
print("holding", flush=True)
while True:
    for key, _ in held.select():
        try: closed = not key.fileobj.recv(4096)
        except OSError: closed = True
        if closed: held.unregister(key.fileobj); key.fileobj.close(); call()
END
"$BIN/cairnctl" --config t/client.toml watch > watch.log 2>&1 & await 20 grep -q fresh watch.log || unfit "no watch"
watching=$(ss -Htn state established 'dport = :7480' | awk '{print $3}'); [ "$(wc -w <<< "$watching")" = 1 ] || unfit "the watch has not one connection"
python3 stranger.py "$(control && echo 1000 || echo 1024)" > stranger.log 2>&1 & await 30 grep -q holding stranger.log || unfit "$(cat stranger.log)"
failed=0; for _ in $(seq 20); do ctl link a 1 --mirror 127.0.0.1:7480 > read.log 2>&1 || { failed=$((failed + 1)); cp read.log failure.log; }; done
[ $failed = 0 ] || cut -c 1-200 failure.log
says "$watching " ss -Htn state established 'dport = :7480' && fate=kept || fate=closed
[ $failed = 0 ] && [ $fate = kept ] || bug "beside a caller with no key, a reader's watch had its connection $fate, and $failed of its 20 reads failed"
right "the watch kept its connection, and all 20 reads were answered"
