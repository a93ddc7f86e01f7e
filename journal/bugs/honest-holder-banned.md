# honest-holder-banned

**Found by** the tester of liars (a model).

**How it showed.** Two liars filled their lanes with small batches and gave them to c2 alone. The others fetched them from c2, called 6,700 batches a second a flood, and fined it. The lanes stood still for up to 2 s.

**Cause.** The mesh added 10 KB to each message's weight. Two lanes' bytes fitted in a connection's allowance, but not their 8,200 messages a second.

**Fix.** A message now takes its weight or 5 KB, whichever is more, so two full lanes and the holder's own traffic take about half of the allowance. Using all of it is [no offence](../volume-is-no-offence.md) any more.

**Test.** `TestAnHonestHolderCanPassOnTwoLyingLanes` in `mesh`.

**A pass that proved nothing.** The tester's script first passed at only 147 batches a second. Its liars send malformed proofs, which the fix of [decoy-escapes-conviction](decoy-escapes-conviction.md) had made a certain
offence, so they were fined before the holder was pressed. With that one rule taken out of the build, c2 passed on 7,500 batches a second for 80 s, and nobody was blamed.

The case's liars now send entries of an unknown kind, which are no certain offence. c2 takes them, and nobody blames it. But the controllers hold them to about 500 batches a second, so the case no longer presses the connection's allowance. Only the test above does.

**Cost.** A liar may send twice as many small messages, 20,000 a second on each connection.

**Left.** [sole-holder-throttled](sole-holder-throttled.md).

**Its set-up needs an idle core.** Another model ran it twice on three cores. Alone it was right, with 212% of a core idle. Beside another case it ended with "these cores are too slow to tell", at 49%.
That is the case's own guard, since the liars never reach the rate of the bug. So run it alone. Neither the case nor the product was changed.
