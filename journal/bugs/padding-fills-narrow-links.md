# padding-fills-narrow-links

It came with the padding in [tcp-between-sites](../tcp-between-sites.md), and was never released. It is lessened, and not gone.

**How it showed.** c4 was restarted behind a narrow link, and two others were then killed, so that every commit needed it. Each controller had a network namespace, and the load was 100 updates a second.

| Worst second's p99, ms | 10 Mbit/s | 40 Mbit/s |
|---|--:|--:|
| No padding | 207 | 135 |
| All connections padded at once | 4,386 | 469 |
| **By turns** | 1,467 | 513; 274 |

Each figure is one run on overloaded cores. The 513 came after the padding had ended, in seconds that were slow in a run beside it too. Until then that run's worst was 149.

**Cause.** All connections beat at the same moments, so six peers sent their 512 KiB together. The votes queued behind them.

**Fix.** Each connection of a controller has a turn of 1.2 s. So the last is ready after up to 11 s, where all were after 2.

The two ends now also double their padding in step, and stop once one finds the other's late by two round trips and 30 ms. At 10 Mbit/s the largest is then 128 KiB, or 100 ms of the link, and not 512.
That was not played on a real narrow link. A host that stalls just then also ends the padding, which leaves that connection's first burst slower.

**Test.** `TestAMembersConnectionsArePaddedOneAtATime` in internal/controller/mesh checks the turns. `TestPaddingStopsWhereItFillsTheLink` has a narrow link on a made-up clock.
`TestPaddingHoldsNoVoteUpOnANarrowLink` shows what is left: one heartbeat holds a link of 10 Mbit/s for 105 ms.

**Played since** on a TUN device with a rate, by the rig in 4fc7c28e. The cells are the longest queue that the padding made, in ms, under BBR and CUBIC, in one run each.

| Round trip | 10 Mbit/s | 40 | 150 | 1,000 |
|---|--:|--:|--:|--:|
| 24 ms | 48; 45 | 45; 35 | 9; 21 | 0; 2 |
| 60 ms | 92; 75 | 51; 60 | 0; 28 | 0; 3 |

Stopping by the kernel's smoothed round trip does not work. Under BBR at 40 Mbit/s it was 1 ms over the least just before the padding that queued for 47, and up to 9 over it on an empty link.
Any doubling can overshoot by a round trip. Growth by a half, with the votes' own delay as the signal, should hold the queue near 30 ms, by arithmetic. But the last connection would then be ready after 22 s, not 11,
and until then its first burst is 300 ms late. That was judged the greater harm, and not built.
