# circuit-of-1504-unusable

**Found by** reading the upgrade steps.

**How it shows.** A circuit passes the 1,504 bytes that the last release asked for, and no more. With an `mtu_request` of 1,504 or more its link gets no gate, and with less it loses every full-size packet.

**Cause.** The agent took any request for 1,504 to be that release's, and raised it. The padded probes were then lost.

**Fix.** `external_ids:cairn-keep-mtu=true` marks the request as the operator's. The default stays, so such a circuit still carries no service after an upgrade until it is marked or widened. Falling back unasked would have bypasses over it lose full-size packets, with their services shown as protected.

**Test.** `TestTheMTUOfAnEarlierReleaseIsRaisedAndTheOperatorsIsNot` in agent/ovs.

**Still open.** Such a circuit carries no service by default. The test is `lab/cases/ovs/circuit-of-1504-unusable`.
