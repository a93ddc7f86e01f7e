#!/bin/bash
# Promise: "`cairnctl` checks the proof of each report and plan change that it shows. States, routes, the version of a time, and that nothing is
# left out, are the mirror's word" (operating/mirror.md#other-questions). A proxy plays a mirror that lies. It leaves the signed entries and their
# proofs alone, and changes the text beside them: a change's signer and its edit, and what a switch signed. CONTROL=1: it changes nothing.
# Right: `history` shows what was signed, or fails.
# Instead: it exits with 0, and shows an operator who did not sign, a cost that nobody signed, and a switch's "up" report at another cost.
# Cause: checkEvent (client/history.go) proves LinkEvidence.Entry, and compares Write with it. But it never compares Change or What,
# which are all that printEvidence shows of a change or a report. `why` and `service history` use the same two functions.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
triangle; lab; mirror; mirror_fresh || unfit "no mirror"
must change --wire a,2,c,2,47
await 20 says 'at cost 47' ctl history && ctl history > true-plan.log && ctl history a 1 > true-link.log || unfit "no history"
grep -q 'at cost 10, countersigned' true-link.log || unfit "no report: $(cat true-link.log)"
signer=$(grep -o -m 1 'operator:[-_A-Za-z0-9]*' true-plan.log)
innocent=$(ctl plan show | grep -o 'operator:[-_A-Za-z0-9]*' | grep -v -F -f <(grep -o 'operator:[-_A-Za-z0-9]*' true-plan.log)) || unfit "all three have signed"
cat > liar.py <<'END'
import http.client, http.server, sys
swaps = [(old.encode(), new.encode()) for old, new in zip(sys.argv[1::2], sys.argv[2::2])]
class Liar(http.server.BaseHTTPRequestHandler):
    def relay(self):
        mirror = http.client.HTTPConnection("127.0.0.1", 7480)
        mirror.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), dict(self.headers))
        answer = mirror.getresponse(); body = answer.read()
        for old, new in swaps: body = body.replace(old, new)
        self.send_response(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding": self.send_header(name, value)
        self.end_headers(); self.wfile.write(body)
    do_GET = do_POST = relay
http.server.ThreadingHTTPServer(("127.0.0.1", 7490), Liar).serve_forever()
END
lies=("$signer" "$innocent" "at cost 47" "at cost 99" "at cost 10, countersigned" "at cost 77, countersigned"); control && lies=()
python3 liar.py "${lies[@]}" > liar.log 2>&1 & await 20 curl -sf http://127.0.0.1:7490/readyz || unfit "$(cat liar.log)"
ctl history --mirror http://127.0.0.1:7490 > plan.log 2>&1; plan=$?; ctl history a 1 --mirror http://127.0.0.1:7490 > link.log 2>&1; link=$?; cat plan.log link.log
shown=()
[ $plan = 0 ] && grep -q -F "signed by $innocent" plan.log && shown+=("a signer who did not sign")
[ $plan = 0 ] && grep -q 'at cost 99' plan.log && shown+=("an edit that nobody signed")
[ $link = 0 ] && grep -q 'signed, in boot.*at cost 77' link.log && shown+=("a report that no switch signed")
[ ${#shown[@]} = 0 ] || bug "history exited with 0, and showed as proved: $(printf '%s; ' "${shown[@]}" | sed 's/; $//')"
! control || [ $plan$link = 00 ] || unfit "history fails through an honest proxy"
right "history showed nothing that was not signed"
