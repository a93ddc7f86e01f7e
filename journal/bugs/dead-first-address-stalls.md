# A switch's streams try only the first address of a name

A model tester of the clients and agents found this, as a relative of `dead-address-of-name`.

Each controller's name has two IPv4 addresses, and the network of the first stops passing a switch's packets. The switch's datagrams move to the second, and a small change is saved. The switch then gains 2,000 flows, and its neighbour loses power. After 30 s the view has 321 of the flows, and a fresh route crosses the dark link. The agent counts three homes as connected.

It showed in 3 of 3 runs. Both controls, which stop the second network, passed. So did one run with `tcp_only`.

It breaks the promises that valid updates commit while five controllers are connected, and that a link is reported down at once on loss of carrier. Its class is hang.

Bulk reports go only by a stream. `transport.TCP.Dial` gives the name to `net.Dialer`, which tries the addresses of one family in turn. With no deadline in the context, the first address gets all the time. Each further attempt of `transport.Insist` starts at the first again. The link-down waits behind the bulk, and the switch does not turn to its neighbours while datagrams are answered.

**Fix.** `transport.TCP.Dial` dials each address of a name 150 ms after the one before, and keeps the first that connects. A program's own `Dial` is not changed.

**Test.** `TestADialGetsPastAddressesThatHangOrRefuse` in internal/net/transport, and `lab/cases/agents/dead-first-address-stalls`.
