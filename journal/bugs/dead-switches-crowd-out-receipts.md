# dead-switches-crowd-out-receipts

**Found by** the model that built [sealed datagrams](../sealed-datagrams.md).

**How it shows.** Many switches on a controller's own LAN die. For some seconds it then loses datagrams to live switches too.

**Cause.** The kernel charges a socket for datagrams that wait for ARP, and a full socket takes no more.

**Open.** No fix was tried. Switches that do not answer would need a socket of their own.

**Test.** `TestDatagramsToDeadNeighboursLeaveRoomForALiveOnes` in internal/net/transport is expected to fail.
