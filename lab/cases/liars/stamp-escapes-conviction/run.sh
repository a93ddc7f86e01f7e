#!/bin/bash
. "$(dirname "$0")/../lib.sh"
build ev
[ -n "$CONTROL" ] || TRICK="-trick stamp"

echo "--- a forged report, in a batch whose stamp names a pardon that never was"
cluster c1 c2 c3 c4 c5 c6; mock -as c7 $TRICK
await 20 'signed a batch' cat mock.log || setup_failed "the mock sent nothing: $(cat mock.log)"
convicted 12 c7 || ESCAPED="a false pardon"
mock_runs; [ "$(metric c3 'cairn_offences_total{from="c7"}')" -gt 0 ] || [ -z "$ESCAPED" ] || setup_failed "c3 did not see the batches"

echo "--- two cuts for one term and height, whose stamps name two incarnations"
# The mock leads the first term of a new cluster. On a busy machine it may be passed over, so there are several tries.
for try in 1 2 3 4 failed; do
	[ $try != failed ] || setup_failed "nobody saw the two cuts"
	stop "${!PID[@]}"; rm -r t ./*.log
	trial; mock -as c1 -lie cuts $TRICK; sleep 0.5; start c2 c3 c4 c5 c6 c7; ready c2 c3 c4 c5 c6 c7
	convicted 8 c1 && break
	grep -qE '^c[2-7] +c1 ' held && { ESCAPED="${ESCAPED:+$ESCAPED, nor after }a false incarnation"; break; }
done
[ -z "$ESCAPED" ] || bug "no conviction after $ESCAPED"
