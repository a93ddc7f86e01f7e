package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// A wait for services rests for as long as its last look took, and at least for inForceEvery.
const inForceEvery = 25 * time.Millisecond

// ErrReplaced means that a later write has changed or removed a service before it was seen to be in force.
var ErrReplaced = errors.New("a later write has replaced it")

// NotInForceError says that a wait ended with the context. The write stays saved, and the controllers go on trying.
type NotInForceError struct {
	// Waiting has the last status of each service that was not in force. It is empty if none could be read.
	Waiting []*ServiceStatus
	// Err is why the wait ended.
	Err error
}

func (e *NotInForceError) Error() string {
	if len(e.Waiting) == 0 {
		return fmt.Sprint("not known to be in force: ", e.Err)
	}
	s := e.Waiting[0]
	why := "it still has its former rules"
	if !carries(s) || s.Reason == fabric.NotRaised.Name() {
		why = fmt.Sprintf("at %s, %s", strings.TrimSuffix(s.Switch+":"+s.Port, ":"), s.Why)
	}
	if more := len(e.Waiting) - 1; more > 0 {
		why += fmt.Sprintf(" (nor are %d more)", more)
	}
	return fmt.Sprintf("%s is not in force: %s", s.Name, why)
}

func (e *NotInForceError) Unwrap() error { return e.Err }

// WaitInForce waits until some services that a write has put are in force: every switch of each one's path has reported the rules
// of that definition, they lead to its last switch, and its links and ports are up. It returns a version by which each was so.
//
// It fails if a recovery has lost the write, with ErrReplaced, or with a *NotInForceError once the context ends, so give that a deadline.
func (a *Application) WaitInForce(ctx context.Context, saved Saved, names ...string) (AsOf, error) {
	owner, last := a.key.Public().String(), &NotInForceError{}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names {
		if err := netfile.CheckName(name); err != nil {
			return AsOf{}, err
		}
	}
	for {
		began := time.Now()
		statuses, asOf, err := a.client.statusesOf(ctx, owner, names, AtLeast(saved.Version))
		if err == nil && asOf.Stale { // It may lie beyond a recovery that the client has yet to hear of.
			err = notCurrent(asOf.Version)
		}
		if err == nil {
			if last.Waiting, err = notInForce(statuses, names, saved); err != nil || len(last.Waiting) == 0 {
				return asOf, err
			}
			names = nil
			for _, s := range last.Waiting {
				names = append(names, s.Name)
			}
		} else if ctx.Err() == nil && (!errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDenied)) {
			return asOf, err
		}
		if !elapsed.Pause(ctx, max(inForceEvery, time.Since(began))) {
			last.Err = errors.Join(ctx.Err(), err)
			return asOf, last
		}
	}
}

// carries also holds for a service that lacks only its to_mac. That counts as down, but delivers its frames, and no wait would change it.
func carries(s *ServiceStatus) bool {
	return s.Reason == fabric.NoMAC.Name() || !slices.Contains([]string{"down", "breach", "unknown"}, s.State)
}

func notInForce(statuses map[string]*ServiceStatus, names []string, saved Saved) (waiting []*ServiceStatus, _ error) {
	for _, name := range names {
		if s := statuses[name]; s == nil || s.Revision > saved.Revision {
			return nil, fmt.Errorf("service %s: %w", name, ErrReplaced)
		} else if !s.InForce || !carries(s) {
			waiting = append(waiting, s)
		}
	}
	return waiting, nil
}

// statusesOf returns the status of those of some services that exist, and perhaps of others. The names are sorted.
func (c *Client) statusesOf(ctx context.Context, application string, names []string, option ReadOption) (map[string]*ServiceStatus, AsOf, error) {
	grant, asOf, err := c.Grant(ctx, application, option)
	if err != nil || len(names) == 0 {
		return nil, asOf, err
	}
	listed, asOf, err := c.listOf(ctx, []ReadOption{option}, pagesWith(grant.Name, names))
	statuses := make(map[string]*ServiceStatus, len(listed))
	for _, s := range listed {
		statuses[s.Name] = s
	}
	return statuses, asOf, err
}
