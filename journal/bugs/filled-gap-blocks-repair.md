# A filled gap keeps the next log from being repaired

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** A mirror leaps over a lossless recovery and fills the gap. Later one byte in the first frame of the log after the leap is damaged. The controllers have every block, but the mirror logs `cannot fill a gap in the archive`, and keeps the blocks only as loose ones. No version from there to the next view can be read with `--version` again, and `why` cannot search them. It needs the fill to reach past the version that was leapt to, which is a race. It first showed in a random run, in which that log was cut and then deleted. In the control the byte is near the log's end.
It showed in 3 of 4 runs, and 4 of 4 controls passed. The case is `admitted/filled-gap-blocks-repair`.

**Promise.** A damaged file is a gap, and the mirror fills its gaps (P152). Any read with `--version` gives the view as it was (P156).

**Class.** loss

**Cause.** A fetched run goes on past its gap, so the patch holds versions after the leap's view, in a file that sorts before that view. `held` in `internal/mirror/archive/gaps.go` counts them, so the new gap starts at the patch's end. `headAt` in `past.go` starts from the last view and replays only later files, so `Archive.At` never reaches that version, and `filler.patch` in `internal/mirror/fill.go` always fails.

**Fix.** A replay from a view also reads the logs that filled the gap before it.

**Test.** `TestAVersionIsReachedThroughARunThatOverranItsGap` in internal/mirror/archive, and the case `lab/cases/admitted/filled-gap-blocks-repair`.
