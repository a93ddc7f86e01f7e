# The first rounds after an outage move paths onto links that failed during it

**Found by** a drill that kills all controllers, with 10,000 services.

**How it showed.** A link was cut while the controllers were down. Their first round turned two working paths onto it, since it was cheaper and the view still had it up. Both were out for 1 s.

**Class.** lost packets.

**Cause.** A move can always meet a failure that is not yet reported. After an outage, reports are seconds late and not a tenth of one.

**Fix.** For 3 s of block time after a gap of over a second and twice the promise, no path is moved by choice. Repairs go on. The gap is read from the versions that a controller holds, so one that lacks them may sign otherwise for those 3 s.
A record in the view would have been exact, at the price of a write in the path of every block. The drill has not been played again for this entry.

**Tests.** `TestRoundsKnowOfAnOutageForThreeSeconds` in internal/controller/dispatch, and `TestJustAfterAnOutagePathsAreRepairedAndNoneIsMovedByChoice` in internal/controller/paths.
