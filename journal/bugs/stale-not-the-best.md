# stale-not-the-best

**Found by** the tester of the clients (a model).

**How it showed.** With two honest controllers and one liar in reach, a stale answer was of the liar's version, 16 s old, with an age of 2 s.

**Cause.** The poll took the third highest version, which of three is the lowest, and chose the age from the replies apart from the version.

**Fix.** A stale read tries the claimed versions from the highest down, and takes the first that is proved (client/stale.go). Every `AsOf` is made by
one function from the verified answer's own version, root and time. The age counts from that certified time. [stale-reads.md](../stale-reads.md) has
the design.

**Test.** `TestAStaleAnswerIsTheBestInReachWithItsOwnAge`, with five kinds of company for the one honest controller, and
`TestAVersionThatIsNamedGivesItsAge`, in client. `TestLiarsWhoClaimVersionsAndHangDelayOnlyTheFirstRead` bounds what false claims cost.

**Cost.** One more round trip for a stale read whose controllers differ. Two liars who claim versions and then hang delay a read by 2 s, once in 10 s.

**What did not work.** I first marked a controller that failed to back its claim with the mark that bars it from leading reads. An overload would have
barred all seven for a minute, so it has a mark of its own.
