# After a recovery, one of a pair was laid over its partner

**Found by** a model, with seed 9117 of `TestNoRecoveryThatLosesChangesMisleadsAPacket`: one of 1,000 fresh seeds.

**How it showed.** Neither end of one of a diverse pair was back from a recovery, and its packets went on by their old path. The other got a new path through the same switch.

**Class.** packets that go where they must not.

**Cause.** A half's ways are reserved in its egress rule, and a switch that is not back has no rule that is known. That counted as no reservation.

**Fix.** A half begins no move while its partner's egress is not back, unless the partner's ingress is back and sends nothing. It keeps a path that works, and stays down if it has none. As with a partner whose ends are both dead, safety comes first.

**Test.** `TestOneOfAPairTakesNoNewWayWhileTheOthersIsUnknown`.
