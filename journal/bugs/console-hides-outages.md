# The console hid outages, froze, and found the wrong service

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A history kept its last 200 rows, which reached back 96 s. It and the search's results stayed green through an outage. An address found a prefix that only began with its digits.
Fourteen longer names pushed out the one that was typed, and a removed service could not be found. An open history left a switch's card 36 px, and a search of the archive showed no progress.

**Cause.** The page cut the list, asked once, and took the first twelve services by name. The filter matched an address as text too. Both cards shrank in proportion to their contents.

**Fix.** A history begins with when it was taken, its totals and its outages, has every row, and is marked once the service has changed. Following would replay the archive again and again.
Results are asked for each second. The exact name is asked for by itself, and 200 matches are ranked. A whole address matches only the prefixes that hold it. Any name can be opened as a removed service.
The service's card shrinks first. A search shows its time so far, and the last change that it has passed.

**Test.** The four tests in internal/mirror/console_history_test.go, in Chromium.
