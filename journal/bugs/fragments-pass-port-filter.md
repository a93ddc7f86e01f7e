# Fragments pass a filter that drops their port

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** An ingress filter dropped UDP port 9001. Of 10 datagrams that needed fragments, 10 arrived, and none of 10 whole ones. The same held at 42bdc56f.

**Class.** leak.

**Cause.** By default Open vSwitch shows the port 0 for every fragment, the first included. So the drop does not match, and a miss in the ingress filter goes on.

**Fix.** In the [new pipeline](../pipeline-contract.md) the agent has the filter's bridge show a first fragment's ports, and a first fragment that is too short to show them is dropped before the filter. So the drop matches the first fragment, and the later ones are of no use without it.

**Test.** The case `ovs/fragments-pass-port-filter`.
