package main

// bug is one exact replacement in one file of the product.
type bug struct {
	name, file, right, wrong string
	// lastCaughtBy is where the search begins. A change to the product may outdate it, which only costs time.
	lastCaughtBy catcher
}

var bugs = []bug{
	{"a quorum one short", "internal/signed/cert/roster.go", "return (r.N() + r.F() + 2) / 2", "return (r.N() + r.F()) / 2", seed(0)},
	{"no descent rule", "internal/replica/consensus/vote.go", " || !n.descends(ident.Hash(last.Block))", "", seed(2012)},
	{"a leader that ignores the locks handed over", "internal/replica/consensus/lead.go", "if h.Lock != nil {\n\t\tc.note(", "if false {\n\t\tc.note(", seed(50)},
	{"a commit vote in a left term", "internal/replica/consensus/vote.go", "if n.Header.Term == c.term && (n.hasLock", "if (n.hasLock", seed(3)},
	{"a commit vote without a lock", "internal/replica/consensus/vote.go", " && (n.hasLock || n.Hash == c.lock.hash)", "", seed(0)},
	{"votes counted without their signatures", "internal/replica/consensus/vote.go", "verified: from == c.signer.ID", "verified: true", seed(876)},
	{"votes counted from any incarnation", "internal/replica/consensus/vote.go", "b.Stamp.GetIncarnation() == incarnation {", "incarnation != 0 {", seed(717)},
	{"a vote before its sync", "internal/replica/disk.go", "d.sync, d.held = true, append(d.held, heldMessage{m, d.asked + 1})", "d.sync = true\nr.release(m)", seed(0)},
	{"a lock that is not stored", "internal/replica/consensus/vote.go", "c.store(&pb.Record{Kind: &pb.Record_Lock{Lock: p.cert}})", "", seed(3)},
	{"a term's end that is not stored", "internal/replica/consensus/term.go", "c.store(&pb.Record{Kind: &pb.Record_TermEnd{TermEnd: end}})", "", seed(8)},
	{"a log that is not synced", "internal/storage/store/store.go", "return s.explain(s.log.Sync())", "return nil", seed(0)},
	{"a leader that proposes again after a restart", "internal/replica/consensus/lead.go", "(!c.voting || c.term <= c.office.barred)", "!c.voting", seed(1196)},
	{"no probe", "internal/replica/restart.go", "r.random.Uint64(), nil, nil, true", "r.random.Uint64(), nil, nil, false", seed(4)},
	{"no check of a disk's incarnation", "internal/replica/restart.go", `s.lost == "" && named != s.incarnation`, "false", seed(180)},
	{"a lost disk that votes without a rejoin", "internal/replica/restart.go", "r.rejoin(named)", `s.incarnation, s.lost, s.open = named, "", false`, seed(12)},
	{"a skipped countersignature", "internal/state/view/check.go", "case bad > 0:", "case false:", seed(12)},
	{"a report that the view refuses stays in its block", "internal/replica/derive/block.go", "if r != nil && !r.Follows(ed.Position(r.Switch)) || ed.Apply(e, time) != nil {", "if ed.Apply(e, time) != nil && r == nil {", seed(0)},
	{"a proof left unchecked", "internal/state/view/check.go", "return accuse.VerifyNew(v.plan, e)", "return nil", seed(65)},
	{"freshness without locks", "internal/replica/pace/fresh.go", "a.counts && !a.lock.After(applied)", "a.counts", seed(9)},
	{"a barrier that passes before its version is shown", "internal/replica/display.go", "s.Confirmed = d.confirmed.at", "s.Confirmed = head.at", seed(0)},
	{"closing blocks judged by the next roster", "internal/replica/consensus/block.go", "n.judge = n.parent.judge", "", seed(512)},
	{"an opening that need not follow the highest lock", "internal/replica/consensus/opening.go", ", opening.Lock != nil && lockMark(v).After(lock.Mark()):", ":", seed(1029)},
	{"an opening that need not follow the lock that it shows", "internal/replica/consensus/opening.go", " || lock.Height != height || lock.Hash() != parent", "", seed(1595)},
	{"handovers left unchecked", "internal/replica/consensus/opening.go", "c.roster.VerifyQuorum(opening.Handovers); err != nil", "c.roster.VerifyQuorum(opening.Handovers); false", seed(3197)},
	{"a batch's signatures left unchecked", "internal/replica/derive/block.go", "if valid {", "if true {", seed(19)},
	{"a cut's signature left unchecked", "internal/replica/lanes/admit.go", "signed.Signature); err != nil {", "signed.Signature); false {", seed(93)},
	{"batches that are not put back in a new term", "internal/replica/lanes/spread.go", "t.place(b.content, b.Digest, b.holders|t.lagging())", "_ = b", seed(3)},
	{"batches that are put back last first", "internal/replica/lanes/spread.go", "for _, b := range before.own.batches {", "for _, b := range slices.Backward(before.own.batches) {", seed(4)},
	{"an owner that stays on a branch that lost", "internal/replica/lanes/spread.go", "n); n == 0 {", "n); false {", seed(65)},
	{"acks that are never repeated", "internal/replica/lanes/term.go", "\tt.repeatAcks(a)\n", "", seed(1884)},
	{"batches that are never sent again", "internal/replica/lanes/term.go", "\tt.resendBatches(a)\n", "", seed(667)},
	{"a lane's clock that never runs", "internal/replica/pace/judge.go", "case now-owed >= deadline:", "case false:", seed(56)},
	{"an epoch left without its last blocks", "internal/replica/epoch.go", "changes, memory := next.Since(r.roster().Epoch), old.Memory()", "changes, memory := next.Since(r.roster().Epoch), old.Memory()\nmemory.Blocks = nil", seed(1708)},
	{"an enclosed batch that needs no seal", "internal/replica/lanes/enclose.go", "!e.fromOwner && !t.sealed(&c.Batches[i], e.seal) {", "false {", seed(140)},
	{"padding that is kept", "internal/signed/cert/bare.go", "if padded(m) {", "if false {", seed(40)},
	{"streams that a recovery sets back", "internal/state/view/view.go", "\ted.fenceStreams(0)\n", "", seed(14)},
	{"a switch that is enrolled again from its first boot", "internal/state/view/editor.go", "ed.fenceStreams(enrolled)", "_ = enrolled", seed(14)},
	{"block time that cannot come back", "internal/replica/blocktime/blocktime.go", "if wary || ", "if true || ", seed(26)},
}

// subtle are bugs that a scenario must catch. Most only cost time, of which a schedule allows too much to show them.
var subtle = []bug{
	{"a fetched block that need not match its header", "internal/replica/consensus/block.go", "n.matchBody(); err != nil", "n.matchBody(); false", scenario("TestReplicaRejectsEachAlteredField")},
	{"a batch that need not match its id", "internal/replica/lanes/id.go", " || Digest(b, id.Length) != id.Digest", "", scenario("TestReplicaRejectsEachAlteredField")},
	{"a rival cut taken for the certified one", "internal/replica/lanes/admit.go", "s.byHash[cut]; c != nil", "s.byHeight[height]; c != nil", scenario("TestOwnerKeepsABatchThatOnlyARivalCutNamed")},
	{"acks that are not echoed", "internal/replica/lanes/acks.go", "b.ackers.count() >= t.weak {", "false {", scenario("TestAStolenKeyDeposesNoHonestLeader")},
	{"a clock that times only empty cuts", "internal/replica/lanes/clock.go", "owed = min(owed, max(l.since, b.dueAt))", "_ = b", scenario("TestABurstGivesAPausedLeaderNoMoreTime")},
	{"batches that are never fetched", "internal/replica/lanes/term.go", "\tt.fetch()\n", "", scenario("TestAStolenKeyDeposesNoHonestLeader")},
	{"cuts that cost no tokens", "internal/replica/lanes/admit.go", "s.tokens.spend(t.now, freeLength-c.Length, t.limits.savedCuts, t.limits.cutRate)", "", scenario("TestALeaderThatCutsTooFastOrOutOfOrderOrFreezesTimeIsDeposed")},
	{"a cut admitted before its batches are due", "internal/replica/lanes/admit.go", " || !t.allDue(c)", "", scenario("TestALeaderThatCutsTooFastOrOutOfOrderOrFreezesTimeIsDeposed")},
	{"a change of leader that moves the data again", "internal/replica/lanes/spread.go", "t.place(b.content, b.Digest, b.holders|t.lagging())", "t.place(b.content, b.Digest, 0)", scenario("TestChangeOfLeaderLosesNoBatchAndMovesNoData")},
	{"a dead successor that is waited for", "internal/replica/monitor.go", "passes := r.passesNext();", "passes := false;", scenario("TestAVoterThatWasPausedJoinsTheOthersAgainstAStoppedLeader")},
	{"no heed of a leader that hangs up", "internal/replica/peers.go", "r.peer(from).gone = true", "", scenario("TestChangeOfLeaderLosesNoBatchAndMovesNoData")},
	{"a version shown before its sync", "internal/replica/display.go", " && d.syncing[n].sync <= r.disk.done", "", scenario("TestAControllerThatReturnsAloneShowsWhatItHadShown")},
	{"a version backed by one disk", "internal/replica/display.go", "claims[len(claims)-r.roster().Quorum()]", "claims[len(claims)-1]", scenario("TestAnyThreeThatReturnFromACrashOfAllShowTheLastSavedVersion")},
	{"an old disk that answers at once", "internal/replica/display.go", "r.awake-d.gained >= startPatience", "true", scenario("TestAnOldDiskCatchesUpBeforeItAnswers")},
	{"a leader that may hold time still", "internal/replica/blocktime/blocktime.go", "w.lag > promise/2 || ", "", scenario("TestLeaderThatHoldsTimeBackLosesItsTerm")},
}
