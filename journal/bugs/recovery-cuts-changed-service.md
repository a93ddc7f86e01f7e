# A recovery cuts a service whose last change it has lost

**Found by** a model, in [porting the old deriver's test](../successors-of-the-tests.md) of a recovery in every order of the switches' return.

**How it showed.** After the backup a service got constraints. The recovery lost that change. The service's path was lawful and worked, and was removed as soon as its firewall or its last switch came back. It stayed down until its first switch was back too. That happened in 16 of the 24 orders.

**Cause.** A chain that was made under other terms is of no use to a service with no ingress rule, so it is removed. But the entries of a switch that is not back are not read, and it too seemed to have none.

**Fix.** Such a chain stays while its first switch is not back. It still goes if the service now has constraints or another last switch, since nobody knows which hops that switch has.

**Tests.** `TestARecoveryCostsNoPacketInWhateverOrderTheSwitchesComeBack`, and `TestARecoveryKeepsWhatWorks` for a lost `to_mac`.
