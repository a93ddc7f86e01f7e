# Flows that are saved as text lose their tags

**Found by** a model that ported the cases, before any release. It looked for a leg's tag in `ovs-ofctl dump-flows`, and there was none.

**How it showed.** The egress's agent was dead, and a script saved its flows as text and put them back. Then 20 of 20 packets with a wrong tag were delivered.

**Class.** leak. It needs a neighbour that sends a wrong tag, such as one with a stale rule.

**Cause.** Open vSwitch matches the NSH context whatever the header's form, but prints that part of a match only beside `nsh_mdtype=1`. The trials compared flows in binary.

**Fix.** A leg's end matches the form too.

**Test.** The case `ovs/dumped-flows-lose-their-tag`. It also shows that the restored flows carry the service.
