package main

// bug is one exact replacement in one file of the product.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	{"a quorum one short", "internal/signed/cert/roster.go", "return (r.N() + r.F() + 2) / 2", "return (r.N() + r.F()) / 2"},
	{"no descent rule", "internal/replica/consensus/vote.go", " || !n.descends(ident.Hash(last.Block))", ""},
	{"a leader that ignores the locks handed over", "internal/replica/consensus/lead.go", "if h.Lock != nil {\n\t\tc.note(", "if false {\n\t\tc.note("},
	{"a commit vote in a left term", "internal/replica/consensus/vote.go", "if n.Header.Term == c.term && (n.hasLock", "if (n.hasLock"},
	{"a commit vote without a lock", "internal/replica/consensus/vote.go", " && (n.hasLock || n.Hash == c.lock.hash)", ""},
	{"votes counted without their signatures", "internal/replica/consensus/vote.go", "verified: from == c.signer.ID", "verified: true"},
	{"votes counted from any incarnation", "internal/replica/consensus/vote.go", "b.Stamp.GetIncarnation() == incarnation &&", "incarnation != 0 &&"},
	{"a vote before its sync", "internal/replica/disk.go", "d.sync, d.held = true, append(d.held, heldMessage{m, d.asked + 1})", "d.sync = true\nr.release(m)"},
	{"a lock that is not stored", "internal/replica/consensus/vote.go", "c.store(&pb.Record{Kind: &pb.Record_Lock{Lock: p.cert}})", ""},
	{"a term's end that is not stored", "internal/replica/consensus/term.go", "c.store(&pb.Record{Kind: &pb.Record_TermEnd{TermEnd: end}})", ""},
	{"a log that is not synced", "internal/storage/store/store.go", "return s.explain(s.log.Sync())", "return nil"},
	{"a leader that proposes again after a restart", "internal/replica/consensus/lead.go", "(!c.voting || c.term <= c.office.barred)", "!c.voting"},
	{"no probe", "internal/replica/restart.go", "r.random.Uint64(), nil, true", "r.random.Uint64(), nil, false"},
	{"no check of a disk's incarnation", "internal/replica/restart.go", `s.lost == "" && named != s.incarnation`, "false"},
	{"a lost disk that votes without a rejoin", "internal/replica/restart.go", "r.rejoin(named)", `s.incarnation, s.lost, s.open = named, "", false`},
	{"a skipped countersignature", "internal/state/view/check.go", "case bad > 0:", "case false:"},
	{"a report that the view refuses stays in its block", "internal/replica/derive/block.go", "if r != nil && !r.Follows(ed.Position(r.Switch)) || ed.Apply(e, time) != nil {", "if ed.Apply(e, time) != nil && r == nil {"},
	{"a proof left unchecked", "internal/state/view/check.go", "_, err := accuse.Verify(v.plan, e)", "var err error"},
	{"freshness without locks", "internal/replica/pace/fresh.go", "a.counts && !a.lock.After(applied)", "a.counts"},
	{"closing blocks judged by the next roster", "internal/replica/consensus/block.go", "n.judge = n.parent.judge", ""},
	{"an opening that need not follow the highest lock", "internal/replica/consensus/opening.go", ", opening.Lock != nil && lockMark(v).After(lock.Mark()):", ":"},
	{"an opening that need not follow the lock that it shows", "internal/replica/consensus/opening.go", " || lock.Height != height || lock.Hash() != parent", ""},
	{"handovers left unchecked", "internal/replica/consensus/opening.go", "c.roster.VerifyQuorum(opening.Handovers); err != nil", "c.roster.VerifyQuorum(opening.Handovers); false"},
	{"a batch's signatures left unchecked", "internal/replica/derive/block.go", "if valid {", "if true {"},
	{"a cut's signature left unchecked", "internal/replica/lanes/admit.go", "signed.Signature); err != nil {", "signed.Signature); false {"},
	{"batches that are not put back in a new term", "internal/replica/lanes/spread.go", "t.place(b.content, b.Digest, b.holders)", "_ = b"},
	{"batches that are put back last first", "internal/replica/lanes/spread.go", "for _, b := range before.own.batches {", "for _, b := range slices.Backward(before.own.batches) {"},
	{"an owner that stays on a branch that lost", "internal/replica/lanes/spread.go", "n); n == 0 {", "n); false {"},
	{"acks that are never repeated", "internal/replica/lanes/term.go", "\tt.repeatAcks()\n", ""},
	{"batches that are never sent again", "internal/replica/lanes/term.go", "\tt.resendBatches()\n", ""},
	{"a lane's clock that never runs", "internal/replica/pace/judge.go", "case now-owed >= deadline:", "case false:"},
	{"an epoch left without its last blocks", "internal/replica/epoch.go", "changes, memory := next.Since(r.roster().Epoch), old.Memory()", "changes, memory := next.Since(r.roster().Epoch), old.Memory()\nmemory.Blocks = nil"},
	{"an enclosed batch that needs no seal", "internal/replica/lanes/enclose.go", "!e.fromOwner && !t.sealed(&c.Batches[i], e.seal) {", "false {"},
	{"padding that is kept", "internal/signed/cert/bare.go", "if padded {", "if false {"},
	{"block time that cannot come back", "internal/replica/blocktime/blocktime.go", "if wary || ", "if true || "},
}

// subtle are bugs that a scenario must catch. Most only cost time, of which a schedule allows too much to show them.
var subtle = []bug{
	{"a fetched block that need not match its header", "internal/replica/consensus/block.go", "n.matchBody(); err != nil", "n.matchBody(); false"},
	{"a batch that need not match its id", "internal/replica/lanes/id.go", " || Digest(b, id.Length) != id.Digest", ""},
	{"a rival cut taken for the certified one", "internal/replica/lanes/admit.go", "s.byHash[cut]; c != nil", "s.byHeight[height]; c != nil"},
	{"acks that are not echoed", "internal/replica/lanes/acks.go", "b.ackers.count() >= t.weak {", "false {"},
	{"a clock that times only empty cuts", "internal/replica/lanes/clock.go", "owed = min(owed, max(l.since, b.dueAt))", "_ = b"},
	{"batches that are never fetched", "internal/replica/lanes/term.go", "\tt.fetch()\n", ""},
	{"cuts that cost no tokens", "internal/replica/lanes/admit.go", "s.tokens.spend(t.now, freeLength-c.Length, t.limits.savedCuts, t.limits.cutRate)", ""},
	{"a cut admitted before its batches are due", "internal/replica/lanes/admit.go", " || !t.allDue(c)", ""},
	{"a change of leader that moves the data again", "internal/replica/lanes/spread.go", "t.place(b.content, b.Digest, b.holders)", "t.place(b.content, b.Digest, 0)"},
	{"a dead successor that is waited for", "internal/replica/watch.go", "passes := r.passesNext();", "passes := false;"},
	{"no heed of a leader that hangs up", "internal/replica/peers.go", "r.peer(from).gone = true", ""},
	{"a leader that may hold time still", "internal/replica/blocktime/blocktime.go", "w.lag > promise/2 || ", ""},
}
