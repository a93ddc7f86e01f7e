package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

func (n *nemesis) allVote() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	convictions, _, err := n.desk.Accusations(ctx)
	if err != nil {
		return err
	}
	for _, c := range convictions {
		if i := slices.Index(names(seats), c.Controller); i >= 0 && !c.Pardoned {
			add(&rec.Blamed, c.Controller+" is convicted: "+c.What)
			logf("   %s is convicted: %s", c.Controller, c.What)
			pick(n.Rand, n.replace, n.pardon)(seats[i])
			return errors.New("one was convicted")
		}
	}
	for _, s := range seats {
		if status, err := n.desk.Controller(ctx, s.name); err != nil {
			return err
		} else if status.Phase != "voting" || status.Stale {
			return fmt.Errorf("%s is %s (stale %v): %s", s.name, status.Phase, status.Stale, status.Why)
		}
	}
	return nil
}

// answer fails while one of these controllers gives no status.
func (n *nemesis) answer(some []*seat) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for _, s := range some {
		if _, err := n.desk.Controller(ctx, s.name); err != nil {
			return err
		}
	}
	return nil
}

func progress(since moment) func() error {
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		for i := len(rec.Updates) - 1; i >= 0 && rec.Updates[i].Issued > since; i-- {
			if rec.Updates[i].Certified != never {
				return nil
			}
		}
		return errors.New("no update is certified")
	}
}

// served says who still waits: every reader and watcher is to be fresh, every application to have saved, and every older flow to be certified.
func served(since moment) error {
	for _, r := range readers {
		if moment(r.lastFresh.Load()) < since {
			return fmt.Errorf("%s has no fresh answer", r.name)
		}
	}
	for i := range watchFresh {
		if moment(watchFresh[i].Load()) < since {
			return fmt.Errorf("watcher %d is not fresh", i)
		}
	}
	for _, a := range apps {
		if moment(a.lastSaved.Load()) < since {
			return fmt.Errorf("%s has saved nothing", a.name)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	for _, d := range devices {
		for i := range d.pending {
			if u := rec.Updates[i]; u.Issued < since {
				return fmt.Errorf("s%d waits for %+v (link: %v); its last problem: %s", d.id, u, u.Object < len(rec.Links), d.last)
			}
		}
	}
	return nil
}
