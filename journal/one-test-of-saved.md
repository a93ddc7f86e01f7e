# One test of "saved"

## The problem

A certificate shows that five controllers voted, and not that five have the certificate on disk. After a power cut it may be on one disk alone. Reads knew that, in three separate
rules. Writes and changes of the plan did not, and two cases lost [a write](bugs/write-receipt-before-five-disks.md) and [a change](bugs/apply-certified-on-one-disk.md) that had been confirmed.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| A stale controller gives no receipt | It mends the cases, and is done too. But one liar can still hand out a true certificate early. |
| Receipts from three controllers | Three homes would carry each write, or it needs a new call. Each costs a proof. |
| Sign "stored" and put five such words in the receipt | One reply would do. It adds a signature for each controller and version to every commit. |
| Poll until three call the version, or a later one, fresh | One of them is honest, and an honest one is fresh only once five disks have all that it shows. Polls exist, and are shared. |

`client/saved.go` has the test. The client keeps the newest version that has passed it, where it used to keep the newest that it doubted. So a way to a version that nobody thought of now gives a stale tag, and not a fresh one.

## What else it took

- Versions go on rising through a recovery, so a poll of the new epoch would have confirmed a version that the order gave up. The test also asks the lineage.
- `Head` asked whether the controller was fresh, and then took its version. A pause between the two could pair a fresh tag with an unsaved version. It now asks before and after, and a controller
  that stops voting turns stale before it shows more. Both were found by reading, and neither has a test.

- The first build broke an older case. A forced replacement of a controller, with two others down, leaves nobody fresh, so `apply` never ended, though all five voters had the change. A version now also passes once a quorum show it,
  since a stale controller shows only what its own disk has. `Client.IsSaved` asks the members who certified it, the removed one too.

## The cost

A receipt waits for at least one more round trip, to the fifth nearest controller. A busy writer polls all seven up to once for each call, which is 100 times a second. The delay was not timed, as the machine was busy.
