# idle-homes-forgive-rate

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 35b81342. **Area:** applications.

**How it showed.** An application with `rate=1` ran `service put` with 256 new rows, several times in a row. Six such writes were saved within seconds, which is 25 minutes of its rate.

**Cause.** Each home keeps a credit of its own, and any credit lets one whole write go. `Home.submitWrite` in `internal/replica/home/writes.go` starts an application that it has not carried with
a full credit, whatever the others have just saved. The client offers a write that waits to the other controllers, and so finds each such home.
By the code, a restart or a long rest gives the same burst again, since `Home.account` sets all of a home's idle time against what was saved before it caps the credit. The rate holds once every home is in debt.

**Fix** (another model). Before each commit, every home brings up to date the credit of the applications that write in the block. So the charge falls at the time of the write, on a credit that has been capped, at all seven alike.
To keep the credit in the view would also cover a home that restarts or catches up. That changes what a block does, and a lying home can pass any rate anyway.

**What is left.** A home that was down or catching up when a write was saved can let one more write through.

**Tests.** `TestIdleHomesChargeForWhatOthersHaveCarried` in lab/sim, and `lab/cases/clients/idle-homes-forgive-rate`.

**Cost.** One read of the view for each run of an application's writes in a block, at each controller. An application that lived on the other homes' credit now waits as its grant says.
