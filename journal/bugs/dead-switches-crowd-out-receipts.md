# dead-switches-crowd-out-receipts

**Found by** the model that built [sealed datagrams](../sealed-datagrams.md).

**How it shows.** Many switches on a controller's own LAN die. For some seconds it then loses datagrams to live switches too.

**Cause.** The kernel charges a socket for datagrams that wait for ARP, and a full socket takes no more.

**Weighed, and at first not built.** A spare socket on the same port fills as the first did, unless it is kept for switches that were heard lately, and a path does not pass that time to the socket.
It would also get a share of what arrives, which the peers' polled socket would not read. To open a new one at each overflow needs the first one's network namespace.

**Fix** (another model). A path now passes that time. The switches' port has eight sockets or more already, all of which are read. The last of them sends only what another has refused, and only to a switch that has spoken within a second.
A switch that waits for a receipt has, and one whose ARP entry has run out has not. The peers' socket is a single one, and is unchanged.

**What is left.** A decision that is pushed to a live switch that has been quiet can still be lost in those seconds, and is then sent again.

**Tests.** `TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes` in internal/net/transport now fills two sockets in turn, and says that the live end has just spoken. `TestAPathTellsTheSocketWhenItsClientLastSpoke` in internal/net/datagram has the other half. It was not played with real controllers.

**Cost.** Eight bytes for each switch, and an eighth less room for ordinary sends at most.
