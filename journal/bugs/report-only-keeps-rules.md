# report-only-keeps-rules

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** An agent was started again with `--report-only`. Its rules and gates stayed in force, and a policy that was added later stopped none of 20 packets.

**Cause.** The flag only left out the installer. Nothing looked at the flows that an earlier agent had written.

**Fix.** An agent that only reports removes every rule, gate and fence under Cairn's cookies, in one bundle, whenever it sees any. The controllers withdraw an
evading path at its other hops too.

**Test.** `TestAnAgentThatOnlyReportsRemovesWhatAnEarlierOneInstalled` in agent/ovs, which fails with the removal taken out.

**Cost.** Services that crossed the bridge move or stop. At a first switch their packets go by the operator's own flows, as they did before Cairn.

**Tried, and wrong guesses.** Refusing to start was the other choice. It would leave the same rules in force, with no agent to report them.
