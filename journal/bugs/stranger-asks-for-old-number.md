# A port that asked for a released one's number got its services

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With the agent stopped, the stranger sent into red's service and got its packets.

**Cause.** `Release` left the port's flows to the agent.

**Fix.** It deletes every flow that takes from the port or its twin, or sends there. So does an adoption that gives a port a new number.

**Test.** `lab/cases/leaks/stranger-asks-for-old-number`, and `TestNoFlowNamesANumberThatItsPortHasGivenUp`.

**Cost.** A release lists all of the bridge's flows once.
