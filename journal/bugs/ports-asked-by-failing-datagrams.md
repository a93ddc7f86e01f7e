# ports-asked-by-failing-datagrams

**Found by** a model, with seed 940690 of the delivery simulator. Another traced it.

**How it showed.** An agent with 5,000 flows and no relay restarts behind 128 kbit/s, where datagrams over 858 bytes are lost on the way down. A port goes dark, and 10 s later the link is still up in the view.

| After the restart | What happened |
|---|---|
| 8.3 s | The agent first tried a stream. That is [restarted-agent-tries-streams-late](restarted-agent-tries-streams-late.md). |
| 9.0 s | Its boot was saved. It asked its carrier for its ports by a datagram, and the answer of 1,221 bytes was lost. |
| 9.9 s | It asked all three homes, by datagrams again. |

**Cause.** A port that goes dark before the boot is saved waits for the page of ports. Only the third ask for a small page went by a stream, though the switch knew that datagrams failed on other ways. The carrier counted as sound because its receipts were small enough to pass.

**Fix.** While any controller is reached only by a stream, the first ask goes by a stream. The second still goes to all homes, so a liar that is asked first costs one short wait.

With that line, and a port that goes dark at the restart, over seeds 1 to 100:

| Code | Link down after | Over 10 s |
|---|---|---|
| 1cd8a3ec | 7.1 to 11.5 s | 25 |
| e7b2d8fa | 6.7 to 10.8 s | 16 |
| With the fix | 5.8 to 9.8 s | 0 |

**A wrong guess.** a278d3ff and 59ab36ba were suspected. 1cd8a3ec is from before both, and does worse.

**Cost.** Such a switch may open one more stream for each page. A survey in haste, which asked all homes at once, asks one first.

**Test.** Seed 940690 of `TestALinkDownIsSavedWheneverSomeWayWorks` in lab/sim, which now takes 9.2 s. It was not played on real processes.
