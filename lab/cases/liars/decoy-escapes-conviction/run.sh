#!/bin/bash
. "$(dirname "$0")/../lib.sh"
build ev; cluster c1 c2 c3 c4 c5 c6
[ -n "$CONTROL" ] && mock -as c7 || mock -as c7 -trick decoy
await 20 'signed a batch' cat mock.log || setup_failed "the mock sent nothing: $(cat mock.log)"
convicted 12 c7 && exit 0
mock_runs; [ "$(metric c3 'cairn_offences_total{from="c7"}')" -gt 0 ] || setup_failed "c3 did not see the batches"
bug "c7 signed $(grep -c 'signed a batch' mock.log) batches with a forged report, and is not convicted"
