package supervise

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// tryAgain is how long the operators wait when the cluster cannot be read, or another change came first.
const tryAgain = 250 * time.Millisecond

// witnessed is the cluster, with each change held until it is due, and recorded before it is sent.
type witnessed struct {
	change.Reader
	record *history.Writer
	what   string
	due    time.Time
}

func (w witnessed) SubmitChange(ctx context.Context, body []byte) error {
	clock.Until(ctx, w.due)
	w.record.Add(&history.Record_Change{Change: &history.Change{Entry: evidence.Wrap(evidence.KindChange, body), What: w.what}})
	w.record.Flush()
	return w.Reader.SubmitChange(ctx, body)
}

// change has the operators sign a change, and send it no sooner than it is due. It reports whether the
// change committed before the supervisor stopped.
func (s *Supervisor) change(record *history.Writer, what string, due time.Time, fill func(*change.Draft, *plan.Plan)) bool {
	s.signing.Lock()
	defer s.signing.Unlock()
	operators, err := readOperators(string(s.folder.Dir))
	if err != nil {
		s.cancel(err)
		return false
	}
	return clock.Poll(s.ctx, tryAgain, func() bool {
		asOf, err := commit(s.ctx, witnessed{change.Reader{Client: s.client}, record, what, due}, operators, fill)
		if err == nil {
			s.Say(fmt.Sprintf("the operators' order to %s holds from version %d", what, asOf.Version))
		} else if s.ctx.Err() == nil && !errors.Is(err, change.ErrEmpty) {
			s.Say(fmt.Sprintf("the operators will try again to %s: %v", what, err))
		}
		return err == nil || errors.Is(err, change.ErrEmpty)
	})
}

// commit drafts a change of the cluster's present plan, signs it with the operators' keys and applies it.
func commit(ctx context.Context, cluster change.Cluster, operators []keys.Private[keys.Operator], fill func(*change.Draft, *plan.Plan)) (client.AsOf, error) {
	base, asOf, err := cluster.Plan(ctx)
	if err != nil {
		return asOf, err
	}
	d := change.NewDraft(base)
	fill(d, base)
	p, err := d.Finish("")
	if err != nil {
		return asOf, err
	}
	for _, key := range operators {
		if err := p.Sign(key); err != nil {
			return asOf, err
		}
	}
	return change.Apply(ctx, cluster, p)
}

// readOperators returns the operators' keys that install.Trial wrote under dir.
func readOperators(dir string) ([]keys.Private[keys.Operator], error) {
	var list []keys.Private[keys.Operator]
	for {
		key, err := config.ReadKey[keys.Operator](install.OperatorKeyPath(dir, len(list)+1))
		if errors.Is(err, fs.ErrNotExist) && len(list) > 0 {
			return list, nil
		} else if err != nil {
			return nil, err
		}
		list = append(list, key)
	}
}

// evict gives the controller that was hit, if any, a successor on the same machine. The k-th eviction
// of the schedule takes the k-th name after the founders', and the k-th set of spare ports.
func (s *Supervisor) evict(row int, hit []*member, live bool) {
	for _, old := range hit {
		k := workload.Evictions(s.folder.Faults[:row])
		host, port, _ := net.SplitHostPort(old.PeerAddress) // the plan has checked it
		first, _ := strconv.Atoi(port)
		place := bootstrap.At("c"+strconv.Itoa(len(s.folder.Controllers)+k), old.Site, host, first+(k-old.spare)*runfolder.PortsPerController)
		var cpus []int
		if old.own != nil {
			cpus = old.own.cpus
		}
		next := s.add(place, old.own != nil, cpus)
		if next.spare = k; old.own == nil || !live {
			continue
		}
		old.own.note(row, workload.Evict, next.Name)
		next.own.do(func() error { return s.replace(old.own, place) })
		next.own.note(row, workload.Restart, "")
		next.own.start(nil, false)
	}
}

// replace does what operators would: make a new key, change the plan, and complete the new folder.
func (s *Supervisor) replace(old *controller, place bootstrap.Controller) error {
	home := s.folder.Dir.Path(place.Name)
	successor, err := install.NewController(home, place)
	if err != nil {
		return err
	}
	replaced := s.change(old.record, fmt.Sprintf("replace %s by %s", old.name, place.Name), time.Time{}, func(d *change.Draft, _ *plan.Plan) {
		d.RemoveController(old.name)
		d.Add(bootstrap.Keys{Members: []bootstrap.Member{successor}})
	})
	var lineage *cert.Lineage
	followed := replaced && clock.Poll(s.ctx, 20*time.Millisecond, func() bool {
		_, _ = s.client.Version(s.ctx) // any read follows the change
		lineage, err = cert.ParseLineage(s.client.Trust())
		return err != nil || lineage.Roster().Named(place.Name) != nil
	})
	if !followed || err != nil {
		return err
	}
	old.kill()
	_, err = install.Join(home, s.folder.Dir.Path(config.GenesisFile), lineage)
	return err
}
