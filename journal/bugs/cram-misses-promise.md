# cram-misses-promise

**Found by** a model, in the [final figures](../final-figures.md).

**How it showed.** In the drill `all-lies` at the reference size, the worst 5 s had a p99 of 587 ms, at the start of `cram`.

**Cause.** Not known.

**Open.** The simulator does not show it. Two liars crammed for 3 s at 500 reports a second, and each honest controller had one core, with 30, 45 or 60 µs for each entry. The p99 was 40 to 43 ms, against 32 to 33 with no lie.
Ten such runs at 5,000 a second gave no figure for the lie in 280 s, and were given up. The next step is a profile of the real drill.

**Not seen again.** Two rounds of that lie in the reference storm, on 32 quiet cores at a9b02f8f, had a worst window of 200, 248 and 225 ms. Nothing was changed for it, and the whole tour was not played again, so it may need the rounds before it.

**Test.** `lab/cases/load/cram-misses-promise` is those runs. It has never failed.
