# dead-switches-crowd-out-receipts

**Found by** the model that built [sealed datagrams](../sealed-datagrams.md).

**How it shows.** Many switches on a controller's own LAN die. For some seconds it then loses datagrams to live switches too.

**Cause.** The kernel charges a socket for datagrams that wait for ARP, and a full socket takes no more.

**Open.** No fix was tried. Switches that do not answer would need a socket of their own.

**Test.** `TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes` in internal/net/transport is expected to fail.

**Weighed, and not built.** A spare socket on the same port fills as the first did, unless it is kept for switches that were heard lately, and a path does not pass that time to the socket.
It would also get a share of what arrives, which the peers' polled socket would not read. To open a new one at each overflow needs the first one's network namespace.
