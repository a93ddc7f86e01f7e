# wait-succeeds-without-port

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** `put --wait` said "in force" of a service whose port was not adopted, and which delivered nothing.

**Cause.** The wait looked only at the rules.

**Fix.** It also waits while the service is down, in breach or unknown. The first fix also failed a service with no `to_mac`, which delivers its frames; `TestLinesOnSimulatedSwitches` caught that.

**Test.** `TestAWaitFailsForAServiceWhosePortIsNotAdopted` in client, and the case.

**Cost.** A wait for a service whose customer is not plugged in yet now fails. The write stays saved.
