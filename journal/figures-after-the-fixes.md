# The thaw at full size, and a storm with liars, after the ninth release's fixes

All on one machine of 32 cores (AMD EPYC) that ran nothing else, in turn, with fresh seeds.

## The thaw

`cairn-lab gen thaw net --seed N && cairn-lab drill net --out out --rtt 25,45,60`: 36,000 switches and 60,000 services with bandwidths. No controller was faulty.
8cb3a976 is from before the last fixes of placement and of the tags' renewal. The last release cannot play this drill.

| Seed | p99, ms: 8cb3a976 | 60bc85c9 | Repairs' p99, ms: 8cb3a976 | 60bc85c9 | Working paths broken: 8cb3a976 | 60bc85c9 |
|---|--:|--:|--:|--:|--:|--:|
| 73101 | 163 | 160 | 1,556 | 2,051 | 2 | 1 |
| 73102 | 150 | 143 | 791 | 946 | 1 | 0 |
| 73103 | 144 | 152 | 1,182 | 1,261 | 2 | 2 |

All six had no violation. When their time to recover was up, no service was out, off its route or unprotected, no link was overbooked, and none was stopped later.
**Repairs were slower in each pair,** by 7 to 32%, and over their target of 1 s in two of three. I did not trace that, nor one update that took 2,754 ms with seed 73101.

## The reference storm with liars

`cairn-lab gen meridian net --seed N --seconds 30 --services 20000`, with `lab/schedules/lies.csv`, and no distance between the sites.
**My limit of 130 s was too short, and ended every run.** Five had printed their summary, with no violation and no lost update. The host was busy, most of all in the run that printed none.

| Seed | p99, ms: 17bc9f12 | 60bc85c9 | Updates for each report: 17bc9f12 | 60bc85c9 |
|---|--:|--:|--:|--:|
| 73201 | 134 | no summary | 0.93 | |
| 73202 | 117 | 95 | 0.91 | 0.54 |
| 73203 | 125 | 193 | 0.92 | 0.55 |

So there are about two thirds more reports. My guess is that each pardon ends a key, and so [renews every service's tags](renewing-tags.md). That is not traced, and matters for a long storm with liars.
