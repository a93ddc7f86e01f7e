# new-container-address-mutes

**Found by** a model tester, on real processes.

**How it showed.** Controllers behind a one-to-one NAT restarted with new private addresses. A running switch then got no receipt, and its link failures were not saved until its agent restarted.

**Cause.** A path that was restored from the file of contacts kept the local address that the controller no longer had. Every answer was sent from that, and the kernel refused it.

**Fix.** A path answers from the address that its newest true datagram called. A datagram that cannot leave from its address leaves from whichever the kernel picks, so a push works before the switch has spoken.

**Test.** `TestARestoredPathAnswersFromTheAddressThatIsCalledNow` in internal/net/datagram, `TestADatagramFromAnAddressThatIsLostGoesFromAnother` in internal/net/transport, and the case `agents/new-container-address-mutes`.
