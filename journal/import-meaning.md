# An import keeps the file's meaning

**Problem.** The importer had been checked by counting switches and links in 13 public files. Files from the tools themselves
showed what counts miss. NetBox's export gave a switch named `leaf1-leaf2` for a breakout cable, and switches for power strips.
ONOS's `[eth1](1)` became a port's name. yEd's group boxes became switches. Weights of 0.0001 and 0.001 both became 1. And 240 MiB
of `{"links":[{},...]}` took over 8 GiB. Our NetBox sample had been a conversion, not something that NetBox wrote.

**Costs.** Looking for relatives of the small weights found more: lengths were rounded to whole km, so every link of a campus cost 1;
a length that was no number was passed over; NetBox's lengths were never read; `cost` on one link was compared with `weight` on
another; and of two directions the first won.

| Option | Outcome |
|---|---|
| Scale so that the largest value is the highest cost | Finest, but a weight of 20 no longer reads as 20, and nothing is left for raising a cost. Not built. |
| Refuse all fractions | Right, but refuses SNDlib's and most of NetworkX's files. Not built. |
| The least power of ten that loses nothing | Chosen. It tries 1 and then 1,000 first, so metrics that were right before give the same costs. |

Great-circle distances are never whole, so they get a tolerance of 5% and stop at meters. Of the 13 public files, nine give the same
folder as before. Three Zoo files with links of a few km, and SNDlib's with fractional lengths, are now in meters. A seeded test
checks that ratios survive exactly, for each of the six keys, over 14 orders of magnitude.

Directions of different cost cannot be held by a plan. A note had said so, but a note is easily missed, so the file is now refused,
and `--higher-cost` accepts it. The higher, because a cost is also a floor that someone chose to keep traffic away. Parallel
one-way edges are paired by equal cost first; pairing them in order would have refused files that are symmetric.

**NetBox.** NetBox's source shows that the export joins a cable's ends from an unordered set, so a breakout cannot be split by position.
Such rows are left out, with their lines. It also shows that the default view has no device columns, so that export can only be
refused with the way out. The full export lacks the ports' kinds. Refusing it would refuse the one file that NetBox can write, so
names decide (`PSU0`, `Console`, `Front 1`), every line left out is printed, and type columns overrule the names. This is the one
guess left: a console port named `mgmt-ser` wired to one named `Port 3` still becomes a link, which is counted in a note and never comes up.

About 200 machine-made variants of six samples found one silent misreading: a site spelt `NORTH` in one row made two switches of one
device. That is now refused.

**ONOS** may write one port as `1` in one direction and `[eth1](1)` in the other. Ports are matched by number and named afterwards.
The name wins, because the agent reports interfaces by name.

**Memory.** All three readers built a tree of the whole file before looking at it. They now hand over one item at a time, keep only the
keys that are used, and stop at the first bad item or the first past a limit. Bytes allocated for 24 MiB of junk were 1.6 to 3.0 GiB
for GML and GraphML; the test now holds each kind under 120 MiB. Single runs on a busy machine, by `/usr/bin/time`:

| Input | CPU | Peak memory |
|---|--:|--:|
| 240 MiB of `{},` | 0.8 s, refused at the first | 0.8 GiB |
| 240 MiB of small GML edges | 4.5 s, refused at edge 4,000,001 | 1.4 GiB |
| 240 MiB of `<a/>`, never closed | 17 s, refused at the end | 1.0 GiB |
| 251 MiB of GML: 250,000 nodes, 4,000,000 one-way edges with named ports | 48 s, imported | 2.4 GiB |

The text is still read whole, which is most of the first row.
