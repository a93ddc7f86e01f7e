# dated-page-refused

**Found by** its author (a model), in a drill of the national shape. It was never released.

**How it showed.** Two core switches never settled. They called each controller's page of flows "cut short", at about 1,500 flows.

**Cause.** The view had begun to [date Cairn's rules](../acknowledged-sweeps.md). A home counted the dates towards a full page, and the switch, which decodes the flows, did not. So no survey of that many rules could end.

**Fix.** Both measure a page by one function of the decoded flows.

**Test.** `TestAFullPageOfDatedRulesIsBelieved` in internal/state/receipt.
