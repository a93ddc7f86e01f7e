# Checkpoints, collections and the load at the national size

All profiles are of 3de508a9, in the national drill with two crashes at each burst.

## Checkpoints

One came every 4 s of the storm, after 10.5 MB of reports. Three in four wrote about 55 MB, and the fourth the whole view. That is 30 MB/s, ten times the log. On separate machines they kept the disk 40 to 60% busy, and a whole view took 11 to 13 s.

I first had them come after an eighth of a large view, 42 MB, which by [the table of changes](checkpoints.md#how-much-changes) is 11 MB/s. I had reckoned 0.4 s for the longer replay. On separate machines it took over 1 s, and became the largest part of a start.
The limit is now a sixteenth: half as many checkpoints as before, and by the same arithmetic 19 MB/s. Views of up to 128 MB are not affected.

They were suspected of the slowest reports' 500 ms between a cut and its prepares. The stages speak against that: the next stage has a sync of the same log, and took 58 ms. Nor is it applying, which takes 0.75 ms a block, 15% of one core.

## Collections

One controller spent 17 s of CPU on collections in 30 s, though it allocated only 3.5 GB on a live heap of 1.3. So its heap asked for about five. The arena started the others, one for each 128 MiB that it handed out, since only a collection finds dead versions.
It now waits for a third of its size. That costs about 130 MiB, and should halve them. It was not timed by itself. Together with the deriver's smaller index and a census on demand, the collector fell from 17.2 s to 6.3 s in those 30.
At half the national size the least slack of 128 MiB still rules, and three pairs of runs showed no difference: 12 to 15 collections in 30 s.

A collection costs what the heap's pointers do. With only the view and the plan that is 45 ms of CPU; with the old census 200; with everything 1,100.
To free versions without the collector needs [a count in every holder](arena.md#who-says-that-a-version-is-dead), which is still not worth its risk.

## Routes that avoid

Of 37.7 GB that a controller allocated in the load, 11.4 were in `Router.Avoiding`. The deriver's router avoids thousands of links, and each service with a constraint copied them into a map, a sorted list and a bitmap.
The map is now shared, and the other two are made when asked for, which a hierarchy never does.

Readers' searches are 2.5% of a controller. They walk the same few hundred cache lines as in the benchmark, but cold. I left them.

## Memory

**The target of 2.5 GiB is missed.** On separate machines the controllers had 2.4 to 2.7 GiB in the storm, and 2.9 to 3.3 at their peaks. The live heap is 1.0 GiB, and grows by half. Its largest parts are the keys' tables (184 MB), the deriver (about 300),
the switches' accounts and keys (120) and the blocks kept for peers (65). The view takes 570 MB of the arena, and old versions and slack most of the rest. A later run ended its storm with 0.9 to 1.0 GiB of arena and 1.3 of heap, and still peaked at 3.1. I did not find what makes the peak.

## The load

I expected applying, hashing, checkpoints or the collector. Applying and hashing all 10M flows take 12 s of one controller's CPU, of 451 s in all. From the 25th second on, the kept blocks grew by a steady 7 MB/s.
A network of a quarter of the size, on 14 cores, was no quicker: 2,500 reports a second. Seven controllers' room for tables, 256 KiB each, over a grant and a commit of 250 ms, is 7 MB/s. So the load was bound by that window and the round trip.
