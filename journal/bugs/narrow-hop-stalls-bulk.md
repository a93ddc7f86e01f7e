# A link-down waits behind bulk that no stream can carry

A model tester of the clients and agents found this, as a relative of `fragmenting-path-stalls`.

A hop in the middle of a switch's way has an MTU of 1,400, and its ICMP is lost. UDP packets of 1,500 bytes pass in fragments, as the requirements ask, and TCP connects. The switch gains 2,000 flows, and its neighbour loses power. After 30 s the view has 321 or 641 of the flows, and a fresh route crosses the dark link. The switch's other neighbour is well.

It showed in 2 of 2 runs. The control, which lets the ICMP through, passed.

It breaks the promises that valid updates commit while five controllers are connected, and that a link is reported down at once on loss of carrier. Its class is hang.

Only the UDP sockets allow fragments, so a stream's full segments are lost. `Machine.sendReport` sends a report over `MaxSmall` by a stream at every retry, and later reports must follow it. The cures in `reach.go` go from datagrams to streams, and none goes the other way. Probes by datagram are answered, so the switch does not turn to its neighbours either.

**Fix.** An agent's streams use segments that fit an MTU of 1,280, both ways. To allow fragments would have done nothing for IPv6, and broken paths that pass ICMP and drop fragments.

**What is left.** A switch whose datagrams pass, and whose streams fail for another reason, [needed another cure](table-with-no-stream-holds-link.md): a narrower IPv4 hop, barred TCP, or a program's own `Dial`.

**Test.** `TestBothEndsOfANarrowDialSendSegmentsThatFitTheLeastMTU` in internal/net/transport, and `lab/cases/agents/narrow-hop-stalls-bulk`.
