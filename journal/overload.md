# Overload, outages and boots, as switches meet them

Figures are from seven 4-core virtual machines unless it says otherwise, with one run each. Their hosts were shared, and the same storm's median varied from 50 to 90 ms
between runs, so only large differences count. The rest of the controller changed during this work, so the rows of a table differ by more than the change named.

## Link-downs first

The gate let in about 3,000 small reports for each home. In a lasting overload that is a second of queue *behind* the gate, where nothing can
overtake. A smaller fixed room would have made a burst wait a whole commit. So the room now shrinks while even the quickest report of an interval is slow, which is CoDel's
test for a standing queue. The minimum has a second merit: a stolen key's reports that never commit cannot move it.

Small reports used to wait in their connection's socket, which hid a link-down behind its own switch's flow. They now wait decoded, in three ranks.

In a model of the gate alone (`TestInALastingOverloadLinkDownsAreQuickAndTheLogStaysFull`) that works. **On machines it first made things worse**: at 35,000 updates a second,
over twice what the controllers then held, link-downs' p99 went from 3.5 to 4.7 s, and all updates' from 3.3 to 10.7 s. A history of the same overload on one machine showed two mistakes of mine:

- I let a late switch sign every link-down at once, up to eight. Four reports in five then held one, so the top rank was the whole queue, and merging had stopped. A late switch now has one under way.
- Each report was sent 3.5 times, and a copy with a link-down overtook other switches' originals. Switches now mark copies, which go last.

Two more amplifiers showed at 100,000 a second. The wait for the favourite stopped at 400 ms, so every report was still copied; in a crowded cluster it now follows the last report's time.
That took the sends from 3.1 a report to between 1.2 and 2 for the first seconds. Then controllers fell behind, and turned stale and back. Each refusal sent a report to both other homes, and each stale moment
emptied the gate: 4.9 sends a report, while the commits fell to under a third. Now a crowded switch keeps a report at one home, and the gate holds on for a second.

## A home that lags

The first design had peers time each other's votes, and name a laggard to its switches as they do a silent one. But a controller casts no vote for a block whose certificate it already has, so one that
is only a little slower than the quorum casts none at all, and would lose its switches. I found that by reading, after a storm on busy hosts showed 1.5 sends a report. Peers now pass on its own word, from its
acknowledgements. With that a liar can only send its own switches away.

A home could tell its switches itself, but it is the one that is short of time, and released agents already act on word of a silent peer. The gain has not been measured by itself.

## The switch's 120 ms

With bursts shorter, 80 ms seemed possible. Three alternating runs on a quiet machine without AVX-512, 3 cores for each controller, with two homes censoring in the second half:

| Wait | p99 in the second of a burst, no fault | p99 in the censored seconds before the next burst |
|---|---|---|
| 120 ms | 122, 108, 106 | 159 to 174 |
| 80 ms | 183, 131, 159 | 121 to 131 |

A burst still takes over 80 ms there, so the shorter wait copies it. Bursts come every day and lying homes do not, and 120 ms meets the target under attack. It stays. It is worth another
look when a burst's p99 is under 70 ms on every supported processor.

## Who gets a handshake

After a power cut each switch needs one connection and asks for three, and a home cannot tell which is which until it has paid for the handshake. An earlier try at dialling one home at a time left
switches with a liar for their only home ([homes.md](homes.md#the-second-look-at-a-power-cut)). Now all three are dialled, and the TLS hello says which one is pressing. The home reads those first bytes, and keeps the caller
waiting with no goroutine.

| Ten seconds with all seven killed | Commits resume, s | Drained, s |
|---|---|---|
| Before | 0.97 | 8.2 |
| Homeless switches first, and listening while the disk is read | 1.10 | 6.6 |
| Spare handshakes held back; faster signatures and the arena | 1.34 | 6.2 |
| A switch that loses its first home calls afresh; lanes | 1.24 | 4.2 |
