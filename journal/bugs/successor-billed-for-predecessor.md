# A service that replaces another gets its counts

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** One change removed the line red, and put the line blue on its ports with the same bandwidth. At the next scrape the series of red was gone, though it is to be served for five minutes. Blue had sent nothing, and counted the last 300 frames of red, and all 742 that red had ever had policed. With two changes all was right.

**Cause.** The ingress's rule, flow and meter keep their keys. `ledger.put` gives the tap to the new series with no reading between, and sets no `Ended` for the old one, so `prune` drops it. A line's meter is named by its port and VLAN, and is not written again if its rate stays.
By reading, a service that gets a new number loses its old series in the same way.

No fix was tried.

**Fix.** A count is kept by the flow's cookie too, and a flow whose cookie changes is removed and added in one bundle, so the bridge tells its last count: `TestAServiceInAnothersPlaceGetsNoneOfItsCounts`.
The policer stays, so the successor still gets what it dropped between the last scrape and the change.

**Test.** `lab/cases/answers/successor-billed-for-predecessor`.
