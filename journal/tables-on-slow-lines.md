# Tables on slow lines

## The problem

Reports commit in order, so a link-down [waited for all of a table that was signed before it](bugs/table-holds-link-on-slow-line.md). That was 8,192 flows, and each retry gave them all to one more stream.

## What was tried

The simulator played 20,000 flows. Each row adds to the last.

| Design | Result |
|---|---|
| As it was, with no link-down | The table takes 27 s at 192 kbit/s, and 10 s at 512. |
| 30 KiB at first, and then what was last saved in 500 ms | The link is down in time. At 128 kbit/s its retries made eight copies in 2.2 s, and the table was not saved in 80 s. |
| After f+1 streams, one more each 6.4 s | The table is saved, but takes 50 and 42 s. Its grant lapses while the window is full. It then sends small reports to three homes, which overflow the line. |
| **Below 1 Mbit/s a table waits for its grant** | 24 and 9 s. A link-down takes up to 4.9 s at 192 kbit/s, and 5.7 s at 128. |

I also cut reports to 11 KiB, so that they would [fit in datagrams](bugs/table-with-no-stream-holds-link.md). Large flows then took a third more reports, so the datagrams' limit was raised instead.

The timer learns nothing from the line, since a liar could then lengthen it. A liar can only narrow the window, until the next receipt. That rule [starved far switches](bugs/far-switch-falls-behind.md), and now allows for distance.

## The cost

- A table of over 30 KiB waits for one more receipt. On a free line 20,000 flows took 290 ms, against 284.
- Bulk that f+1 streams have lost without a word waits 6.4 s for the next.
- A line that narrows in the middle of a table still finds a deep window.
