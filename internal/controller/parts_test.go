package controller

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestNoKindOfJobWaitsForAnother(t *testing.T) {
	for name, c := range map[string]struct {
		slow  []replica.Priority
		quick replica.Priority
	}{
		"urgent": {[]replica.Priority{replica.Normal}, replica.Urgent},
		"normal": {[]replica.Priority{replica.Urgent}, replica.Normal},
		"serial": {[]replica.Priority{replica.Normal, replica.Urgent}, replica.Serial},
	} {
		synctest.Test(t, func(t *testing.T) {
			done, release := new(mailbox[replica.Event]), make(chan struct{})
			p := newPool(3, done.post, done.post)
			defer p.close()
			for _, priority := range c.slow {
				p.add(slices.Repeat([]replica.Job{{Priority: priority, Run: func() replica.Event {
					<-release
					return replica.CheckpointDue{}
				}}}, 10))
			}
			synctest.Wait()
			p.add([]replica.Job{{Priority: c.quick, Run: func() replica.Event { return replica.Synced{} }}})
			synctest.Wait()
			if got := done.take(); len(got) != 1 {
				t.Errorf("%s: while the slow jobs ran, it finished %v", name, got)
			}
			close(release)
			synctest.Wait()
			if got := done.take(); len(got) != 10*len(c.slow) {
				t.Errorf("%s: %d of %d slow jobs ran", name, len(got), 10*len(c.slow))
			}
		})
	}
}

func TestPoolRunsItsWidthAtOnceAndUrgentJobsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, release := new(mailbox[replica.Priority]), make(chan struct{})
		p := newPool(3, func(replica.Event) {}, func(replica.Event) {})
		defer p.close()
		defer close(release)
		jobs := func(priority replica.Priority) []replica.Job {
			return slices.Repeat([]replica.Job{{Priority: priority, Run: func() replica.Event {
				started.post(priority)
				<-release
				return nil
			}}}, 10)
		}
		synctest.Wait()
		p.add(slices.Concat(jobs(replica.Normal), jobs(replica.Urgent)))
		synctest.Wait()
		want := []replica.Priority{replica.Normal, replica.Urgent, replica.Urgent, replica.Urgent}
		if got := slices.Sorted(slices.Values(started.take())); !slices.Equal(got, want) {
			t.Errorf("it started jobs of the priorities %v, not %v", got, want)
		}
	})
}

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
