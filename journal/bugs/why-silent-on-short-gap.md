# why-silent-on-short-gap

**Found by** the tester of the clients (a model).

**How it showed.** For a second of which the archive held nothing, `why` printed "changes: 0" and no warning.

**Cause.** The command guessed from the clock whether the search had reached the end of the span, with 2 s of slack.

**Fix.** The archive's walk says whether it saw the very next version, and that this lies past the span. The last event carries that as `complete`.
Without it `why` prints `NOT SEARCHED` and the range.

**Test.** `TestThePastSaysWhereItEnds` in internal/mirror. `TestWhyNamesTheReportOrThePlanChange` had been passing on the slack: its archive ended
inside the second that it asked about. It now has a version after that second, and checks the warning both ways.

**Cost.** A question about the current minute always ends with the warning, which is true.
