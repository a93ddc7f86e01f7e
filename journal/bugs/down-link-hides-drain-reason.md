# down-link-hides-drain-reason

**Found by** a model that tried the console in a real browser.

**How it showed.** A drained link went down, as it does in the work that it was drained for. The reason and the end of the drain then showed nowhere.

**Cause.** The API carries them only in the text of the status, and "down" outranks "drained".

**Fix.** A drained link's status ends with its drain, whatever outranks that.

**Test.** `TestADrainKeepsItsReasonWhileItsLinkIsDown`.
