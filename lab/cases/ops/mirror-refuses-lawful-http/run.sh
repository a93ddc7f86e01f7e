#!/bin/bash
# A mirror gets two lawful requests: a good token after "bearer" in lower case, as OAuth libraries send it (RFC 9110, 11.1: a scheme is case-insensitive),
# and GET /readyz in HTTP/1.0 with no Host, as a load balancer's plain check is. Right: 200 for both. CONTROL=1: "Bearer", and a Host.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
triangle; cluster; mirror; mirror_fresh || unfit "no mirror"
control && scheme=Bearer host='Host: 127.0.0.1' || scheme=bearer host=Host:
read=$(curl -s -o /dev/null -w '%{http_code}' -H "Authorization: $scheme $(ctl token)" --json '{}' http://127.0.0.1:7480/cairn.v1.ViewService/Head)
check=$(curl -s -o /dev/null -w '%{http_code}' -0 -H "$host" http://127.0.0.1:7480/readyz)
[ $read = 200 ] && [ $check = 200 ] && right "both are served"
bug "the read got $read, and the health check $check"
