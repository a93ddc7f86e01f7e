package controller

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEveryVersionsProofLeadsToIt(t *testing.T) {
	var commits []replica.Commit
	var h cert.Header
	for i := range 7 {
		h = cert.Header{Height: uint64(i + 1), Parent: h.Hash()}
		head := durable.Head{Header: h}
		if i == 2 || i == 6 {
			head.Certificate = &pb.Certificate{Header: h.Bytes()}
		}
		commits = append(commits, replica.Commit{Head: head})
	}
	anchor := replica.Commit{Head: durable.Head{Header: cert.Anchor(2, 7, 0, h.Root)}}
	proven := prove(append(commits, anchor))
	if len(proven) != len(commits) {
		t.Fatalf("%d versions", len(proven))
	}
	for i, v := range proven {
		top, _ := cert.ParseHeader(v.Proof.Certificate.Header)
		if got, err := cert.Descend(top, v.Proof.Ancestors); err != nil || got != commits[i].Head.Header {
			t.Errorf("the proof of version %d leads to %d: %v", i+1, got.Height, err)
		}
	}
}

func TestTheTallyIsBoundedAndKeepsControllers(t *testing.T) {
	var log bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		tally := newTally(func(who string) bool { return who == "c2" }, newMetrics(), slog.New(slog.NewTextHandler(&log, nil)))
		long := errors.New("\xff" + strings.Repeat("x", 10_000))
		tally.record("c2", long)
		tally.record("c2", long)
		for i := range 10 * maxOffenders {
			tally.record(fmt.Sprint("switch ", i), long)
		}
		records := tally.records()
		if first := records[0]; len(records) != maxOffenders || first.Who != "c2" || first.Count != 2 || first.Last != "?"+strings.Repeat("x", maxOffence-1) {
			t.Errorf("%d records, the first %v", len(records), first)
		}
	})
	if lines := strings.Count(log.String(), "\n"); lines != 1+10*logRate {
		t.Errorf("it logged %d lines", lines)
	}
}
