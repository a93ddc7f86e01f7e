# failed-pair-search-downs-both

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/failed-pair-search-downs-both`.

**How it showed.** With no diverse pair of paths, and many full links, both halves stayed down beside a path with 98G free.

**Cause.** All the searches of one visit shared 64 tries round full links. The search for both used them up, and the search for one gave up at once.

**Fix.** Each route has its own 64 tries. The search for both has 512 in all, or 128 if it is hasty (`room.Jointly`), and the forecast calls the same.

**Tests.** `TestOneOfAPairCarriesThoughTheSearchForBothMeetsManyFullLinks`.

**Cost.** A visit to such a pair can make several times as many searches.
