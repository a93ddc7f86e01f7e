# early-vote-skips-meetings

**Found by** `spec/meeting.pml`, as a model wrote it. It was not shown on real processes.

**How it would show.** An order removes a quorum, of which some were paused and the rest down. They come back together. Those that start give receipts in the old epoch, before they have met anyone.

**Cause.** A start may vote before its meetings if f+1 peers vote, since those were taken to have had theirs. But a peer that returns from a pause votes, and holds back only its receipts.

**Fix.** Such a start holds back its receipts and fresh answers too, until its meetings end or one promised latency has passed.

**Test.** `TestAStartThatVotesBeforeItsMeetingsGivesNoFreshAnswerMeanwhile`, and `fails meeting WEAK_SHORT_CUT`.
