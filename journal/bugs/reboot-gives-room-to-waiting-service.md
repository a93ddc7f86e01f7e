# A reboot gives a service's room to one that was waiting

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Under rules 5, two services of 60M had one way of 100M each, and a third waited. An application was ordering small services. The ingress rebooted, and its two links came up a fraction of a second apart.
The second service was laid beside the first, and the waiting one got the other link. 30 s later the second was stopped, and stayed down. It first showed with no help, in a drill of the upgrade.

It is a race, and most reboots are right. With nobody ordering, none of over 40 went wrong. In some others the waiting service and the holder were both given the second link, which was overbooked until the waiting one was stopped again.

**Cause,** as read in the code. A returning service is lenient, and takes the one link that is up. `work.restore` keeps its former room only until it is laid, and `work.give` does not mark it as overbooking, since it has no current chain.
So `work.reclaim` passes it over, and only a shedding round, one in 16, moves or marks it. Until then any round in which a service asks also retries those that wait, and gives them the link that has come up.

**Fix** (a model). For 10 s after a boot, a service that it has put on an overbooked link keeps its former first leg too. Marking it would not do: if it is laid first it overbooks nothing, and it is the other that does.

**Cost.** While a link is overbooked, a round looks at the services of the switches that have just booted. A waypoint's boot is not covered, since no record has the later legs.

**Test.** `TestABootWhoseLinksComeUpOneByOneGivesNoRoomToAServiceThatWaits`. The tester had a case on real bridges, which took 160 s and could pass with the bug present. It is not kept.
