package apart

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// patience is how long the judge waits for a backlog after the schedule's end, or for a machine.
const patience = 2 * time.Minute

// headStart is the time from the end of the load to time 0, in which every machine learns of it.
const headStart = 2 * time.Second

// conduct is the judge's work beside its own share. It returns an error only if the series cannot go on.
func (r *run) conduct(ctx context.Context, judged func(Outcome)) error {
	end, before, err := r.begin(ctx)
	if err != nil {
		return err
	}
	spoiled := r.awaitSettling(ctx, end.Add(patience))
	if err := r.mark(over, ""); err != nil {
		return err
	}
	exportErr := r.afterwards(ctx, "export")
	if err := errors.Join(r.mark(exported, ""), r.gather(ctx)); err != nil {
		return err
	}
	after, err := r.skew(ctx)
	if err != nil {
		return err
	}
	if r.next != nil {
		go func() { _, _ = r.next.founded() }() // The next run takes the result.
	}
	o := Outcome{Dir: r.path("all"), Skew: max(before, after)}
	// A liar's export rightly fails. The merge says whether an honest one did.
	if err := r.afterwards(ctx, "merge"); err != nil {
		o.Err = errors.Join(err, exportErr)
	} else if !r.Profile {
		o.Err = errors.Join(os.RemoveAll(filepath.Join(o.Dir, "history")), os.RemoveAll(filepath.Join(o.Dir, "export")), os.RemoveAll(r.path("net")))
	}
	o.Spoiled = errors.Join(spoiled, refuseSkew(o.Skew))
	judged(o)
	if err := errors.Join(r.mark(gathered, ""), os.Remove(r.path(string(founded)))); err != nil {
		return err
	}
	return r.awaitLeaving(ctx)
}

// awaitLeaving keeps the judge's shelf open until every machine has read its last mark. One that has
// finished the whole series has closed its own.
func (r *run) awaitLeaving(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, host := range r.hosts() {
		if !clock.Poll(ctx, pollEvery, func() bool {
			err := r.get(ctx, host, "/"+r.name+"/"+string(finished), func(io.Reader) error { return nil })
			return err == nil || errors.Is(err, syscall.ECONNREFUSED)
		}) {
			return fmt.Errorf("%s did not finish", host)
		}
	}
	return nil
}

// found writes the workload, founds the cluster and shelves its folder. It returns the schedule's length.
func (r *run) found(ctx context.Context) (time.Duration, error) {
	var switchHosts []string
	for _, h := range r.Switches {
		switchHosts = append(switchHosts, h.Site+"="+h.Name)
	}
	if err := r.Workload(r.path("net")); err != nil {
		return 0, err
	}
	prepared := r.path("prepared")
	if err := call(ctx, r.Lab, slices.Concat([]string{
		"prepare", r.path("net"), "--run", prepared, "--port", strconv.Itoa(r.Port + 1),
		"--controller-hosts", strings.Join(r.placed(), ","), "--switch-hosts", strings.Join(switchHosts, ","),
	}, r.Layout)...); err != nil {
		return 0, err
	}
	folder, err := runfolder.Dir(prepared).Open()
	if err != nil {
		return 0, err
	}
	return folder.Span, cmp.Or(r.markWithFolder(ctx, founded, prepared), os.RemoveAll(prepared))
}

// begin waits until every machine has the cluster's folder, and names time 0. It returns the schedule's end.
func (r *run) begin(ctx context.Context) (end time.Time, skew time.Duration, err error) {
	span, err := r.founded()
	if err != nil {
		return end, 0, err
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, host := range r.hosts() {
		if _, err := r.awaitText(waiting, host, ready); err != nil {
			return end, 0, err
		}
	}
	if skew, err = r.skew(ctx); err != nil {
		return end, 0, err
	}
	wait := max(r.Load, r.LeastLoad)
	if r.Load == 0 {
		wait = headStart
		loading, cancel := context.WithTimeout(ctx, 5*patience)
		defer cancel()
		for _, host := range r.switchHosts() {
			_, _ = r.awaitText(loading, host, loaded) // A load that runs into the schedule spoils the run.
		}
	}
	start := slices.MaxFunc([]time.Time{time.Now().Add(wait), r.Start}, time.Time.Compare)
	return start.Add(span), skew, r.mark(started, start.Format(time.RFC3339Nano))
}

// awaitSettling returns what spoiled the run, if anything did.
func (r *run) awaitSettling(ctx context.Context, deadline time.Time) (spoiled error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, host := range r.switchHosts() {
		trouble, err := r.awaitText(ctx, host, settled)
		if err == nil && trouble != "" {
			err = fmt.Errorf("%s: %s", host, trouble)
		}
		spoiled = errors.Join(spoiled, err)
	}
	return spoiled
}

func (r *run) afterwards(ctx context.Context, command string) error {
	return call(ctx, r.Lab, command, r.path("net"), "--run", r.folder(), "--out", r.path("all"))
}

func (r *run) gather(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*patience)
	defer cancel()
	var group errgroup.Group
	for _, host := range r.hosts() {
		group.Go(func() error { return r.awaitFolder(ctx, host, recorded, r.path("all")) })
	}
	return group.Wait()
}
