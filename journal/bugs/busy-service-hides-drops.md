# A busy service's drops are not counted

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A service carried 200 packets a second through a firewall, which was scraped every 3 s. The filter dropped 200 others. `cairn_agent_service_drops_total` was 0 in each of the next five scrapes. With the service idle, the second had them. The manual says only that it lags by one scrape.

**Cause.** `total.settled` takes what had been taken by the last reading, less what has passed by this one. So the count is short by all that passes between two scrapes: 150,000 at 10,000 packets a second and 15 s. By reading, the next doubt then discards those drops for good.

No fix was tried. `Taken` less `Passed` of one reading is wrong only by the skew of the two counts, so the least of that over two readings may do.

**Fix.** As many are dropped as two readings in a row miss: `TestABusyServicesDropsAreCounted`. If both catch the bridge between crediting two flows, the count is high by those few packets, and that does not add up.

**Test.** `lab/cases/answers/busy-service-hides-drops`.
