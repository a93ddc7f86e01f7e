# Paths stay on an appliance whose devices are deleted

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An appliance's container was stopped, and its veth pairs went with it. The service stayed there, lost everything, and was said to carry.

**Cause.** Open vSwitch shows a deleted device as down, with the address 0. So it shows one that has been moved to another namespace, which the agent took for lit.

**Fix.** Only a device that Open vSwitch has made, of the type `internal` or `tap`, forwards from another namespace. Any other that it cannot read is dark. That also covers a customer's deleted device.

**What is left.** An internal port that is deleted inside a container looks as it did before.

**Tests.** `TestAPortWhoseDeviceIsDeletedIsDark` in agent/internal/bridge, and the case.
