# new-switch-reads-tags

**Found by** a model, reading what a proof holds besides its answer. It was never in a release with tags.

**How it shows.** The key of a switch that is enrolled, and has never booted, asks for its own flows or ports. The proof holds the last entries of the nearest switch before it. If no switch has booted yet, it holds the seed of all tags.

**Class.** isolation.

**Cause.** A range proof shows the page where the range would lie, and for an absent switch that is somebody else's. The seed's key was chosen so that no search for one key comes to its page. But a range goes by pivots, and the seed is the last key before the switches.
The seed's test asked for ranges only after the switches had booted.

**Fix.** `receipt.AppendProof` proves no ports or flows of a switch with no stream. An agent uses those only once its boot is saved. A switch that has a stream is alone in its subtree, or shares a page only with switches that have no entry.

**Test.** `TestNoProofShowsAnotherSwitchsEntryOrTheSeed` in internal/state/receipt. Without the fix it shows both.
