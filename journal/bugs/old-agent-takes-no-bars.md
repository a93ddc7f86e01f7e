# old-agent-takes-no-bars

**Found by** a tester (a model), in an upgrade from 13b75d06; see [new-policy-misses-transit](new-policy-misses-transit.md).

**How it showed.** With new controllers and a policy in force, an application's service with no first port took a link's packets round the firewall until its first switch's agent was upgraded.

**Cause.** Only bars keep those packets out, and an agent of the sixth release takes none.

**Open, by choice.** The controllers could stop every such service until its agent is upgraded. That would also stop its own hosts' packets, in an upgrade that is to stop no service. The sixth release has the same leak, and it ends with the upgrade.

**Test.** `TestAnOldAgentGivesAnApplicationNoPassingPacket`, which is expected to fail.
