# console-stale-mark-off-screen

**Found by** a model that tried the console in a real browser.

**How it showed.** In a window 1,024 px wide the mark ended at 1,087 px, even for five switches.

**Cause.** The header wraps only below 1,000 px, and the mark comes last.

**Fix.** The counts wrap at any width.

**Test.** `TestTheStaleMarkIsInSightInANarrowWindow`.
