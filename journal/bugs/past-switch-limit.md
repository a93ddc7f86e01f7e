# past-switch-limit

**Found by** the tester of the plan and of links (a model), on a real cluster.

**How it showed.** A switch had more flows than the view's 32 MiB. The agent certified all 9,000 and was settled, while the view held 8,088.

**Cause.** The view passes over such a flow and still saves its report, and the agent took the receipt for proof. Ports had the same fault in another form: the end whose record had no room
was settled on its neighbour's word.

**Fix.** A receipt proves flows only if the stream's size before, and all that the reports could add, stay within the limit. Otherwise tags wait, and the agent is not settled, until a survey finds nothing missing.
One is brought forward when the view has room again. Near the limit on ports, a neighbour's word does not count. Readers get `flows_full`, which `switch` and `audit` print.

**Considered.** Comparing the receipt's count of flows with the switch's misses a replaced flow that would have grown, and is wrong while changes are under way.

**Cost.** While a switch is past the limit none of its flow changes is certified, even one that did fit. Within a window of reports of the limit, a tag waits for a survey.

**Tests.** `TestNoFlowPastTheLimitIsCertifiedUntilThereIsRoom` and `TestAPortPastTheLimitIsNotSettled`.
