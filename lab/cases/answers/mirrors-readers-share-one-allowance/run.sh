#!/bin/bash
# Promise: held versions are "8, and 4 for one reader", and "One reader's requests" may be "256 in progress" (reference/limits.md#readers). A reader's
# key cannot keep other readers out (threat-model.md). Two readers, each with its own key, call a mirror at its default address, as all do behind
# the manual's proxy. The first holds four versions, and then has 256 requests in progress. CONTROL=1: the first calls from another IP address.
# Right: the second can hold a version, and read.
# Instead: it is told "this reader holds 4 versions already" and "this reader has too many requests in progress", though it has none of either.
# Cause: Mirror.handler sets api.Config.Anonymous, so service.identify tells readers apart by IP address, though access.guard has just proved each one's key.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
triangle; cluster; reader first; reader second; mirror; mirror_fresh || unfit "no mirror"
await 20 as second link a 1 --mirror 127.0.0.1:7480 || unfit "the second reader cannot read"
FIRST=$(as first token) && SECOND=$(as second token) || unfit "no tokens"; FROM=127.0.0.1; control && FROM=127.0.0.2
# hold_version TOKEN ADDRESS VERSION: what Client.Hold sends
hold_version() { curl -s --interface $2 -H "Cairn-Token: $1" --json "{\"hold\": $3, \"holder\": $3}" http://127.0.0.1:7480/cairn.v1.ViewService/Head | jq -r '.message // "held"'; }
for version in 1 2 3 4; do [ "$(hold_version $FIRST $FROM $version)" = held ] || unfit "the first reader cannot hold version $version"; done
held=$(hold_version $SECOND 127.0.0.1 5); echo "the second reader's first hold: $held"
cat > busy.py <<'END'
import socket, sys, time
call = b"POST /cairn.v1.ViewService/Head HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nCairn-Token: %s\r\nContent-Length: 2\r\n\r\n{"
calls = [socket.create_connection(("127.0.0.1", 7480), source_address=(sys.argv[2], 0)) for _ in range(256)]
for s in calls: s.sendall(call % sys.argv[1].encode())
time.sleep(2); print("busy", flush=True); time.sleep(60)
END
python3 busy.py $FIRST $FROM > busy.log 2>&1 & await 20 grep -q busy busy.log || unfit "$(cat busy.log)"
as second link a 1 --mirror 127.0.0.1:7480 > read.log 2>&1 && read=answered || { read=refused; cut -c 1-200 read.log; }
[ "$held" = held ] && [ $read = answered ] || bug "a reader with nothing held or in progress had its read $read, and of its hold was told \"$held\""
right "each reader has its own allowance"
