# A column of speeds gave the links no capacity

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `links.csv` had each link's rate under `speed`, or `Capacity (Gbps)`. `init` listed the column among those that it does not read, and 16G were planned on a link of 10G.

**Cause.** Unread columns were refused only in the tables of services and policies.

**Fix.** A column of `links.csv` whose heading speaks of a rate is refused if no link has a capacity, and one that speaks of shared risks if no link has a duct. To read it was not chosen, since a bare `10` may be in any unit. To refuse every unread column was not either, since inventories have many that are harmless.

**Test.** `TestAColumnOfRatesOrRisksIsNotPassedOver`, and `lab/cases/answers/speed-column-gives-no-capacity`.
