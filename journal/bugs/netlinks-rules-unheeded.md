# The router's agent took netlink's answers for whole

**Found by** a study (by a model) that read the agent beside the kernel's source.

| How it would show | Cause | Fix | Test |
|---|---|---|---|
| A port "forwards no IPv4" for a moment | Only the dumps of links and chains heeded the flag of an interruption. | `askBy` makes the flag an error for every dump, and `dumpBy` tries five times. Then the thing is [unread](nftables-unseen.md). | `TestAnInterruptedDumpOfAnyKindIsAnError` |
| A dead gateway counts as alive for good | Neighbours were listed once, and that list can skip entries with no flag. | They are listed with the other traits, and twice if a gateway seems gone. | `TestASurveyMendsTheNeighbours` |
| A kernel with no policy routing has no routes | Routes became flows only through rules. | Rules are asked for by family. A refusal means the local and main tables; an empty list still means none. | `TestAFamilyWithNoRulesLooksInTheLocalAndMainTables` |
| The agent exits, blaming `CAP_NET_RAW` | A socket for each of 4,096 ports, under `LimitNOFILE=4096` | The unit allows 65,536, and the error names what is lacking. One socket for all would let a flooded port cost the others their links. | `TestRunningOutOfFilesIsNotBlamedOnACapability` |

**Left.** The netlink library does not show the flag on a dump's closing message, so the next survey has to mend that. No kernel without policy routing was at hand: the test asks a real kernel for a family that has no rules.
