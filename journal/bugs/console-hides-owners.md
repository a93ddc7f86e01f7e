# console-hides-owners

**Found by** a model that tried the console in a real browser.

**How it showed.** Two applications each had a service `pay` that was down at one switch. The list had one row, with no owner.

**Cause.** `showServices` builds a row's text and key without `application`, and `showRows` keeps one row for each key.

**Fix.** A row is labelled and keyed OWNER/NAME.

**Test.** `TestTheConsoleListsTwoOwnersServicesOfOneName`.
