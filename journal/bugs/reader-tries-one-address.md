# A reader tries only the first address of a name

A model tester of the clients and agents found this, as a relative of `dead-address-of-name`.

Each controller's name has two IPv4 addresses, and the first drops the readers' packets. For 40 s no `cairnctl` read is fresh, and the last fails with "no controller answered", though all seven are well at their second address.

It showed in 2 of 2 runs, and once with the programs of 13b75d06. The control, which stops the second address, passed.

It breaks the promise that reads are answered while five controllers are connected. The manual says nothing of names with several addresses. Its class is hang.

`transport.TCP.Dial` gives the name to `net.Dialer`, which tries the addresses of one family in turn. A poll ends before the first is given up, and each new dial starts there again. `dead-first-address-stalls` has the same cause.

**Fix.** `transport.TCP.Dial` dials each address of a name 150 ms after the one before, and keeps the first that connects. A program's own `Dial` is not changed.

**Test.** `TestADialGetsPastAddressesThatHangOrRefuse` in internal/net/transport, and `lab/cases/agents/reader-tries-one-address`.
