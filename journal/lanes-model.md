# Modelling lanes and cuts

## The problem

The older models cover safety alone, and lanes change nothing there: they treat every block as proposed by a liar, so it does not matter that
voters now derive blocks. What lanes can get wrong is progress. Ending a term takes the complaint of all five honest voters, and keeping one
takes that none of them complains. So any difference between what two honest voters think is *due* or *confirmed* is a stall or a deposed
honest leader. Two reviews on paper had each found several such differences.

## Options

| Way to check progress | Outcome |
|---|---|
| Messages in channels, with fairness and LTL | Not tried. The safety models already needed sets in place of messages to reach seven controllers. |
| Two thresholds for each step, and assertions at rest | Chosen. A step *may* happen once honest acks plus f would allow it, and *must* once honest acks alone do. A state with no *must* left is where an asynchronous run ends if the liars fall silent, so progress becomes a plain assertion. No voter needs a record of whom it heard. |

## What it found

The first version followed the design on paper, in which lanes outlive terms. It held for n=7 with 2 batches and 2 terms (1,661,744 states), and did not
finish in 45 s with 3 batches, at n=7 or with 2 terms. It showed that acks must lapse with the term. The design then made lanes live for one term,
which removed that rule and most of the states.

The design as built holds only the first cut that it is shown at each height, and never admits a rival. Putting that in the model gave two counter-examples:

- **A proof that travels only as an entry comes too late.** The leader shows one voter a rival that fails its tests. The other four admit the real cut, and
  the liars' acks confirm it, which stops their clocks. The liars do not prepare, so nothing commits, and the proof cannot commit either. One voter
  complains, and the rest wait ten timeouts. So a voter that is shown a rival sends both cuts to all (`WEAK_PROOF_KEPT`).
- **An orphan.** A cut admitted on f+1 acks may come before its parent. If the parent must then pass the voter's own tests, that voter may never derive a
  confirmed cut. So the parent is admitted as it comes (`WEAK_ORPHANS`).

One hole came from reading, while deciding what to leave out. A voter holds a bounded amount for each owner, and may not drop what it has acked. An honest owner that restarts
several times while nothing commits can fill each voter with different dead runs, none held by f+1. Its lane is then stuck until the term ends. The model does not cover it.

## Wrong guesses

- Every case "failed" at first, the sound ones too. A count was kept in a `hidden` variable across a nondeterministic choice, and Spin does not restore those when it backtracks.
  The weakened cases had failed as expected, which proved nothing: only the cases that must hold showed the error.
- I expected rival batches to be the weak point. They gave no counter-example once ids were chained; both real ones were about cuts.
