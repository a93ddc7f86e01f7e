# e1-rate-refused

**Found by** the tester of the daily work (a model), by selling an E1.

**How it showed.** `plan draft --service ...,bandwidth=2.048M` was refused for a thousands separator, though Cairn prints that rate so, and `--capacity` and `--grant` take it.
In a file with semicolons, `2,5G` and `1,00E+10` were "not a rate", though the manual promises a decimal comma. So was `10 Gbit/s` with a no-break space.

**Cause.** The flag's cells were read as a row with no separator, and the check for `1.500` spares only rows with commas. Rates did not share the coordinates' reading of a comma.

**Fix.** The flag's row has commas. Rates and coordinates share one function. `ParseRate` is as it was, since the controllers judge applications' writes by it.

**Tests.** `TestAFlagTakesARateAsItIsPrinted` and `TestRatesAreReadAsSpreadsheetsSaveThem` in internal/state/netfile.
