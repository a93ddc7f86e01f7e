package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Chronicle is a service's history from an archive, over the whole run.
type Chronicle struct {
	Who, App, Name string
	Since, Until   time.Time
	Changes        []Turn
}

// Turn is how a service stood from one version on. Version is 0 for a time of which the archive knows nothing.
type Turn struct {
	Version uint64
	Time    time.Time
	Length  time.Duration
	Standing
}

// Dating is an archive's answer to which version was the newest at a time.
type Dating struct {
	Time    time.Time
	Version uint64
	Err     string
}

// readPast asks for the history of some services that were listed, and for the versions of some times at and near those of answers.
func (r *reader) readPast(ctx context.Context, rng *rand.Rand, until time.Time) error {
	var chronicles []Chronicle
	var datings []Dating
	lists := slices.DeleteFunc(slices.Clone(rec.Reads), func(a *Read) bool { return a.Err != "" || len(a.Services) == 0 })
	for range 10 {
		a := pick(rng, lists[len(lists)/10:]...)
		c := Chronicle{Who: r.name, App: a.App, Name: pick(rng, slices.Sorted(maps.Keys(a.Services))...), Since: lists[0].Time, Until: until}
		for change, err := range r.ServiceHistory(ctx, c.Name, c.Since, c.Until) {
			if err != nil {
				return err
			}
			c.Changes = append(c.Changes, Turn{change.Version, change.Time.AsTime(), change.Length.AsDuration(), Standing{State: change.State, Reason: change.Reason, Path: numbers(change.Path)}})
		}
		chronicles = append(chronicles, c)
	}
	for range 100 {
		d := Dating{Time: pick(rng, lists...).Time.Add(pick(rng, 0, 0, time.Microsecond, -time.Microsecond, time.Duration(rng.IntN(1e9))))}
		var err error
		if d.Version, err = r.VersionAt(ctx, d.Time); err != nil {
			d.Err = err.Error()
		}
		datings = append(datings, d)
	}
	rec.Chronicles, rec.Datings = append(rec.Chronicles, chronicles...), append(rec.Datings, datings...)
	return nil
}

// past holds what the archives say of former times against the answers that were given then.
func (v *verdict) past() {
	const history = "P235 a service's history is what its status was"
	for _, c := range v.Chronicles {
		at := c.Since
		for _, t := range c.Changes {
			v.expect(history, t.Time.Equal(at), "%s's history of %s has %+v, where one ends at %v", c.Who, c.Name, t, at)
			at = t.Time.Add(t.Length)
		}
		v.expect(history, at.Equal(c.Until), "%s's history of %s ends at %v, not %v", c.Who, c.Name, at, c.Until)
		known := slices.DeleteFunc(slices.Clone(c.Changes), func(t Turn) bool { return t.Version == 0 })
		for _, a := range v.answers {
			if a.App != c.App || v.givenUp(a.Version) || a.Time.Before(c.Since) || a.Time.After(c.Until) {
				continue
			}
			var told Turn
			if i := sort.Search(len(known), func(i int) bool { return known[i].Version > a.Version }); i > 0 {
				told = known[i-1]
			}
			unknown := slices.ContainsFunc(c.Changes, func(t Turn) bool {
				return t.Version == 0 && t.Time.Before(a.Time) && a.Time.Before(t.Time.Add(t.Length))
			})
			is, listed := a.Standings[c.Name]
			if !listed {
				is.State = "absent"
			}
			v.expect(history, !unknown && told.State == is.State && slices.Equal(told.Path, is.Path) && (is.State != "down" || told.Reason == is.Reason), "%v has %s as %+v, and %s's history as %+v", a, c.Name, is, c.Who, told)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(v.answers), func(a *Read) bool { return v.givenUp(a.Version) || a.Time.IsZero() })
	for _, d := range v.Datings {
		i := sort.Search(len(kept), func(i int) bool { return kept[i].Time.After(d.Time) })
		if i == 0 || i == len(kept) {
			continue
		}
		before, after := kept[i-1], kept[i]
		inRecovery := v.era(before.Version) != v.era(after.Version)
		v.expect("P236 a time names the version that was the newest then", d.Version >= before.Version && d.Version < after.Version || d.Err != "" && inRecovery, "%+v, between %v of %v and %v", d, before, before.Time, after)
	}
}
