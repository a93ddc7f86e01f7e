# Fragments pass a filter that drops their port

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** An ingress filter dropped UDP port 9001. Of 10 datagrams that needed fragments, 10 arrived, and none of 10 whole ones. The same held at 42bdc56f.

**Class.** leak.

**Cause.** By default Open vSwitch shows the port 0 for every fragment, the first included. So the drop does not match, and a miss in the ingress filter goes on.

**Open.** The shared table 0 is not patched again. In the [new pipeline](../pipeline-contract.md) a filter's miss drops, and fragments need a verdict that a rule on ports cannot give by mistake.

**Test.** The case `ovs/fragments-pass-port-filter`, which is expected to fail.
