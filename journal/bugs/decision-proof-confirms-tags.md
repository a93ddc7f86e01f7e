# decision-proof-confirms-tags

**Found by** a model, by reading. It was never in a release with tags.

**How it shows.** A decision's proof is a page of the round's tree, with the hashes of up to 12 other switches' changes. A change of one rule has little in it that is unknown but a tag of 48 bits.
So a captured switch that knows the service could search for the tag at its leisure, in 2^48 hashes. Nobody has run that search.

**Class.** isolation.

**Cause.** 48 bits are enough where each guess takes a packet. A hash lets the guesser check its own.

**Fix.** Each change has a salt of 16 bytes, from the seed, the switch and the version. All controllers derive the same one, and agents ignore it. It costs a hash and 18 bytes for each change.

**Test.** `TestADecisionsProofConfirmsNoGuessOfAnotherSwitchsTag` in internal/controller/dispatch.
