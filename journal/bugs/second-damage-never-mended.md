# Damage near an archive's earlier repair is never mended

A model tester of the core found this with the record check, whose episode `archive` left four gaps in one archive while the other was whole.

**How it showed.** One log of a running archive is cut short, and is mended from the controllers. A second log, which holds a saved drain, is then cut short.
`history` says "the archive holds no such change" and `NOT SEARCHED: the archive lacks versions 99 to 168`, for good. The controllers have every block, and `cairn_mirror_missing_versions` is 0.
It showed in 3 of 3 runs. Both controls passed, in which only the second log is damaged. In the record check the gaps outlasted restarts of the mirror.

**Promise.** A damaged file is a gap, which the mirror fills from the controllers or another archive. `history` lists each change of the plan.

**Class.** wrong. The blocks are still on the archive's disk, but no `history` lists them again.

**Cause.** A fetched run goes on past its gap, by up to 1,024 blocks, and `patch` in `mirror/fill.go` stores all of it. The patch's file sorts at the gap, before the logs that it overlaps.
`held` in `mirror/archive/gaps.go` counts the overlap, so later damage there is no gap, and nothing is fetched. But `History` in `mirror/archive/history.go` goes back through the files in their order.
At the first sound log below the damage, `skipTo` calls the versions between missing and lowers `below`. When the search reaches the patch, it passes over them.

**Fix.** A patch counts only up to the version at which a later log or view takes over, and is filled only that far. Later damage there is a gap, which the archive fills from its own overrun.
My first rule looked only at the next log with a higher version. A seeded test then left a version out of reach, with runs that were not yet like real ones, so I made views and earlier versions count too.

**Test.** `TestLogsThatAreDamagedAndMendedAgainAndAgainLoseNothing`, and `lab/cases/admitted/second-damage-never-mended`.
