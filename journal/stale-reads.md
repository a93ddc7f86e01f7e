# Stale reads: the best version that can be proved

## The problem

One rule chose the version of every read: the third highest that a poll showed. That is right for a fresh read, which needs an honest controller's
word that nothing newer is saved. A stale read needs no such word. With three replies the rule gave the lowest, the age came from another reply, and a route
needed three signers whatever was in reach.

## The choice

A stale read treats a claim as a hint and a certificate as proof. It tries the claimed versions from the highest down. The claimants must show the certificate first, within a second, so that
nobody waits for a version that was made up. Where too few can sign a route, the client computes it from proved facts.

The tag is made in one function, from the answer that was verified. The age is the time since the version's block, by the reader's clock. The least age that
its holders report is a lower bound, for a reader whose clock is behind. A liar that alone holds the version can make it seem older, and none can make it seem younger.

## What was weighed

- **Certificates in every poll.** That saves a round trip when stale, and costs every fresh poll their bytes and a place in the mirrors' ration.
- **Routes at the highest version that three can sign.** It is cheap, but a route would be older than the link read just before it.
- **Computing routes whenever agreement fails.** In an overload every client would then fetch the whole network from controllers that are already behind. With five
  holders in reach, three are honest, so the client does not.
- **A reader that reaches two controllers of a working cluster** sees a new version at each read. A fetched network therefore serves for as long again as it took to
  fetch, which is under a second on the reference network. Such a route may be that much older than the best in reach.

## What is left

A liar that holds a real certificate which no honest controller in reach has can serve one read and then stop. That client then fails until an honest one has the version, since
it never goes back. Giving the best version and never going back allow no other outcome.

## Checked

A drill of the preset `demo` with copies, a mirror, round trips of 10 to 25 ms and the lies `stale-read` and `bad-route` cut off one site for 4 s, and later killed two controllers and paused two for 6 s more.
No route read failed, and the checker found no violation. That is one run.

## As built

These are the details and figures of the design as it stood at 47547c68.

### After a crash

After a crash of all controllers, fewer than five cannot make a lost certificate again. So a receipt or a fresh answer waits until five controllers, the one that gives it among them, have the version's certificate on disk.

| What | Holds |
|---|---|
| One controller's answers | It never goes back behind a version that it has shown, after a kill or a power cut. |
| A receipt from an honest controller | After a crash of all, at least one of any three controllers that return has its version. It takes one more for each controller that lied about its disk. |
| A fresh answer | The same, from a controller, a mirror or a local copy. The last two hold a version back until three controllers have called it fresh. A `Client` without a copy may be given a certified version early by a controller that lies, or if its caller names that version. |
| A stale answer | It may be of a version that only that controller has on disk. No switch gets a receipt for it until five have. What `cairnctl receipt` exports is a read, and has its tag. |

One or two controllers alone may lack the last versions, since the other five must be able to go on without them. A controller whose disk is too slow turns stale,
and refuses writes once a version has waited for a second (twice the promise).

### How this is kept

**A controller** must know that no newer version was saved while it was not listening. Before a version is saved, five controllers *lock* it, which is the
first of [two rounds of votes](../docs/design/consensus.md#from-a-report-to-a-version), and at least three of those are honest. Every 50 ms (a tenth of the promise, and 250 ms at most) each controller asks its peers for their highest locks. Any five
controllers include one of those three. So once it shows a new certificate that is as high as its own lock and four of the answers, it has
missed nothing that was saved before it asked. It calls itself fresh for 500 ms from when it asked. Otherwise it is stale. It refuses writes too, unless it is only waiting for the disks. So when no five
controllers are connected, all of them are stale within 500 ms. Liars count among the five for as long as they help to commit. If two bridge a split, its larger side stays fresh, and its answers do hold all that is saved.

**A fresh read** starts by asking all controllers for their versions. It takes the third highest, since an honest controller has reached that one. The answer is
fresh if five have replied, and three of them call that version, or an older one, fresh.
Reads that begin within 15 ms share one such poll, unless
the time that those controllers vouched for has run out.

**A stale read** first waits for each controller that has not replied, until that has been silent for a second, or for three while only two have replied. So near controllers that are cut off
cannot hide far ones that are fresh. It then tries the versions that were claimed, from the highest down, and takes the first whose certificate and proof hold. A certificate needs no second witness, so liars can neither
invent a version nor hold the read back. A route that three cannot sign is computed from the proved network. If that network is still changing, one that has been fetched serves for as long again as it took to fetch.

**A client that keeps asking for routes**, up to 64 at a time, does not wait for polls. It polls every 150 ms in the background. That poll's version, and all later
ones, are fresh until the time vouched for runs out, or for 300 ms at most. The three nearest controllers take turns to answer at their newest version, and the other two are
asked for the same one. So liars can hold the version back for two batches in a row at most, and never behind the poll's. If the first is late, the batch takes the newest version that the client knows. If one names a version that the others do not reach,
the read starts again with a poll, and that controller names no versions for a minute.

**A linearizable read** has each controller wait until it has confirmed its version, as above, by a question that it sent *after* the read arrived. The client waits for five
such answers, and takes the middle version. At least one honest controller has vouched for that version or an older one, so it holds everything saved. At least one honest
controller has reached it, so liars cannot make one up. A mirror or a local copy asks in the same way, and waits until its own version is as new as three of the answers.
None of this compares clocks. Reads that begin within the same 10 ms share the work.
