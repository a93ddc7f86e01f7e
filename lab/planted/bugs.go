package main

// bug is one exact replacement in one file of the product.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	{"a quorum one short", "internal/cert/roster.go", "return (r.N() + r.F() + 2) / 2", "return (r.N() + r.F()) / 2"},
	{"no descent rule", "internal/consensus/vote.go", " || !n.descends(ident.Hash(last.Block))", ""},
	{"no opening check", "internal/consensus/opening.go", "err := c.checkOpening(n)", "var err error"},
	{"an opening that need not descend from its lock", "internal/consensus/opening.go", " || !n.descends(lock.Hash())", ""},
	{"a leader that ignores the locks handed over", "internal/consensus/lead.go", "if h.Lock != nil {\n\t\tc.note(", "if false {\n\t\tc.note("},
	{"a commit vote in a left term", "internal/consensus/vote.go", "if n.Header.Term == c.term && (n.hasLock", "if (n.hasLock"},
	{"a commit vote without a lock", "internal/consensus/vote.go", " && (n.hasLock || n.Hash == c.lock.hash)", ""},
	{"votes counted without their signatures", "internal/consensus/vote.go", "verified: from == c.signer.ID", "verified: true"},
	{"votes counted from any incarnation", "internal/consensus/vote.go", "b.Stamp.GetIncarnation() == incarnation &&", "incarnation != 0 &&"},
	{"a vote before its sync", "internal/replica/disk.go", "d.sync, d.held = true, append(d.held, heldMessage{m, d.asked + 1})", "d.sync = true\nr.release(m)"},
	{"a lock that is not stored", "internal/consensus/vote.go", "c.store(&pb.Record{Kind: &pb.Record_Lock{Lock: p.cert}})", ""},
	{"a term's end that is not stored", "internal/consensus/term.go", "c.store(&pb.Record{Kind: &pb.Record_TermEnd{TermEnd: end}})", ""},
	{"a log that is not synced", "internal/store/store.go", "return s.explain(s.log.Sync())", "return nil"},
	{"a leader that proposes again after a restart", "internal/consensus/lead.go", "(!c.voting || c.term <= c.office.barred)", "!c.voting"},
	{"no probe", "internal/replica/restart.go", "r.random.Uint64(), nil, true", "r.random.Uint64(), nil, false"},
	{"no check of a disk's incarnation", "internal/replica/restart.go", `s.lost == "" && named != s.incarnation`, "false"},
	{"a lost disk that votes without a rejoin", "internal/replica/restart.go", "r.rejoin(named)", `s.incarnation, s.lost, s.open = named, "", false`},
	{"a skipped countersignature", "internal/view/check.go", "case bad > 0:", "case false:"},
	{"a block's signatures left unchecked", "internal/intake/check.go", "err = verdictUnder(parent, it)", ""},
	{"no replay check", "internal/view/report.go", "if err := ed.screenReport(r, at); err != nil {", "if err := ed.screenReport(r, at); err != nil && r.Compare(at.Position) <= 0 {\nreturn nil\n} else if err != nil {"},
	{"a block's root left unchecked", "internal/intake/check.go", "next.Root() != h.Root || ", ""},
	{"a proof left unchecked", "internal/view/check.go", "_, err := accuse.Verify(v.plan, e)", "var err error"},
	{"freshness without locks", "internal/pace/fresh.go", "a.counts && !a.lock.After(applied)", "a.counts"},
	{"no deadline for overdue entries", "internal/intake/review.go", "w.readClocks(&r, at, deadline)", ""},
	{"a leader that keeps a runaway's blocks in place", "internal/consensus/lead.go", "n.Header.Height > locked.Header.Height+Window || ", ""},
	{"closing blocks judged by the next roster", "internal/consensus/block.go", "n.judge = n.parent.judge", ""},
}

// delays are bugs that only cost time. A schedule allows too much of that to show them, so the scenarios must.
var delays = []bug{
	{"no complaint about overdue entries", "internal/pace/judge.go", "case e.Overdue:", "case false:"},
	{"no heed of f+1 complaints", "internal/pace/judge.go", "e.Lingering && e.Seconded", "false"},
	{"a hoard that passes for a burst", "internal/pace/judge.go", "j.slot.neglect || !j.slot.backlog", "!j.slot.backlog"},
	{"a lagging home that escalates only samples", "internal/intake/review.go", "change = whole / strainedPatience;", "change = -whole;"},
	{"copies without limit", "internal/replica/allowance.go", "p.copies -= copyCost(entry)", ""},
	{"a flooder whose batches are never looked at", "internal/replica/peers.go", "r.hear(p, m.GetBatch())", "r.hear(p, nil)"},
	{"a busy leader's time for a silent one", "internal/pace/judge.go", "e.Mute >= j.Hush(now)", "false"},
	{"no time for a surge", "internal/intake/review.go", "now < l.surge.until", "false"},
	{"a patient voter that holds out alone", "internal/pace/judge.go", " || e.Seconded && e.Unheard >= j.leastHush()", ""},
	{"no patience after hiccups", "internal/pace/hiccup.go", "j.hiccups = hiccups{delay, now}", ""},
}
