package controller

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A desk recovers the cluster through each controller's API address; rescue.Remote is its side. A reader's key gets only the
// evidence. All else takes an order that the operators have signed. What stops or starts its votes is done between two runs.

// recoveryTimeout bounds a request, which may carry the whole view.
const recoveryTimeout = 10 * time.Minute

var errNoNeed = errors.New("it is in touch with a quorum, so the cluster needs no recovery, and any order for it is void")

var errBusy = errors.New("it is busy with another step of a recovery")

// chore ends a run, so that its work can be done on the data folder.
type chore struct {
	what string
	work func() error
	// by is the key that asked for it.
	by transport.Key
}

func (c chore) Error() string { return c.what }

// maxViews is how many desks may be sending the view of an order at once. They have shown it to be in force.
const maxViews = 2

// chores outlives the runs of one process.
type chores struct {
	due chan chore
	// views has a token for each view that is arriving, or waits for its chore.
	views chan struct{}
	// inspecting is held while the folder is read, which takes a copy of the view. Nobody waits for a reader meanwhile.
	inspecting sync.Mutex
	exhibit    exhibit
	// seal is held from a look at the folder's seal until the change that rests on it.
	seal sync.Mutex
	mu   sync.Mutex
	// busy lists the keys that have a request under way, or its chore.
	busy map[transport.Key]bool
	// failed holds the error of each key's last chore, until its desk has been told.
	failed map[transport.Key]error
}

func newChores() *chores {
	return &chores{due: make(chan chore), views: make(chan struct{}, maxViews), busy: map[transport.Key]bool{}, failed: map[transport.Key]error{}}
}

// begin reports whether a key may take a step, and returns the error of its last chore.
func (c *chores) begin(key transport.Key) (ok bool, failed error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.busy[key] {
		return false, nil
	}
	c.busy[key] = true
	return true, c.failed[key]
}

func (c *chores) end(key transport.Key, failed error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.busy, key)
	c.failed[key] = failed
}

func (c *chores) await(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case due := <-c.due:
		return due
	}
}

func (c *chores) do(due chore, log *slog.Logger) {
	c.seal.Lock()
	err := due.work()
	c.seal.Unlock()
	if c.end(due.by, err); err != nil {
		log.Error("cannot "+due.what, "error", err)
	} else {
		log.Warn("stopped for a moment to " + due.what)
	}
}

// held says why the controller must not vote, if it is sealed for an order.
func (c *controller) held() string {
	if c.sealedUntil == 0 {
		return ""
	}
	return "it is sealed for a signed recovery order; run 'cairnctl recover apply' or 'cairnctl recover withdraw' on the desk"
}

func (c *controller) folder() rescue.Folder {
	owner := store.Owner{Cluster: c.signer.Cluster, Member: c.signer.ID}
	return rescue.Folder{Disk: &c.disk, Dir: c.config.DataDir, Owner: owner, Genesis: install.Genesis(c.config.Genesis, c.config.Lineage)}
}

// recoveryHandler serves the steps of a recovery, at the path that it returns.
func (c *controller) recoveryHandler() (string, http.Handler) {
	mux := http.NewServeMux()
	mux.Handle("POST "+rescue.EvidencePath, c.recoveryStep(c.giveEvidence))
	mux.Handle("POST "+rescue.SealPath, c.recoveryStep(c.withOrder(c.seal)))
	mux.Handle("POST "+rescue.EnterPath, c.recoveryStep(c.withOrder(c.enter)))
	mux.Handle("POST "+rescue.ConsentPath, c.recoveryStep(c.withOrder(c.consent)))
	mux.Handle("POST "+rescue.WithdrawPath, c.recoveryStep(c.withAnyOrder(c.renounce)))
	mux.Handle("POST "+rescue.ReleasePath, c.recoveryStep(c.withAnyOrder(c.releaseSeal)))
	mux.Handle("POST "+rescue.EpochPath, c.recoveryStep(c.withAnyOrder(c.tellIfEntered)))
	return rescue.Path, web.Speaking(mux)
}

// desk is a caller that may take the steps of a recovery.
type desk struct {
	key transport.Key
	// only is the digest of the order that it has a pass for. It is nil for a reader, who may bring any.
	only *ident.Hash
}

func (c *controller) deskOf(conn tls.ConnectionState) (desk, error) {
	key, err := transport.PeerKey(conn)
	plan := c.ring.Plan()
	if err != nil || plan.MayRead(key) {
		return desk{key: key}, err
	}
	order, err := rescue.CheckPass(c.lineage.Load().Roster(), key, transport.PeerPass(conn))
	if err != nil || plan.HasRemoved(key) {
		return desk{}, errNotReader
	}
	return desk{key, &order}, nil
}

// readOrder is rescue.ReadOrder for an order that the desk may bring.
func (d desk) readOrder(r io.Reader, trusted *cert.Lineage) (*rescue.Order, error) {
	order, err := rescue.ReadOrder(r, trusted)
	if order != nil && d.only != nil && *d.only != order.Digest() {
		return nil, errNotReader
	}
	return order, err
}

// recoveryStep serves a step, which answers, refuses or returns a chore. The desk then asks again.
func (c *controller) recoveryStep(step func(http.ResponseWriter, io.Reader, desk) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := c.deskOf(*r.TLS)
		if err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		key := caller.key
		ok, err := c.chores.begin(key)
		if !ok {
			http.Error(w, errBusy.Error(), rescue.StatusAgain)
			return
		}
		deadline, control := time.Now().Add(recoveryTimeout), http.NewResponseController(w)
		_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline) // Both protocols have deadlines.
		if err == nil {
			err = step(w, bufio.NewReader(r.Body), caller)
		}
		if due, ok := errors.AsType[chore](err); ok {
			http.Error(w, "it is about to "+due.what, rescue.StatusAgain)
			_ = control.Flush() // The chore ends the connection, and is due whether or not the desk hears of it.
			due.by = key
			go func() { c.chores.due <- due }() // This run or the next takes it.
			return
		}
		if c.chores.end(key, nil); errors.Is(err, errBusy) {
			http.Error(w, err.Error(), rescue.StatusAgain)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
}

// reading passes on what the folder holds. That takes a second copy of the view, so a controller that has a quorum refuses.
func (c *controller) reading(use func(snapshot.Snapshot) error) error {
	if fresh, _ := c.ring.Fresh(); fresh {
		return errNoNeed
	}
	return c.inspect(use)
}

func (c *controller) inspect(use func(snapshot.Snapshot) error) error {
	c.chores.inspecting.Lock()
	defer c.chores.inspecting.Unlock()
	defer runtime.GC() // The collector does not count the copy, and would let many pile up.
	held, err := c.folder().Inspect()
	if err != nil {
		return err
	}
	return use(held)
}

// withOrder passes on the order that starts a request, once that is shown to be signed.
func (c *controller) withOrder(step func(io.Writer, *rescue.Order, io.Reader) error) func(http.ResponseWriter, io.Reader, desk) error {
	return func(w http.ResponseWriter, r io.Reader, d desk) error {
		order, err := d.readOrder(r, c.lineage.Load())
		if err != nil {
			return err
		}
		return step(w, order, r)
	}
}

// withAnyOrder is withOrder for an order that the old cluster may have left behind. It passes on the controller's pledge for it, or nil.
func (c *controller) withAnyOrder(step func(io.Writer, *rescue.Order, *pb.Pledge) error) func(http.ResponseWriter, io.Reader, desk) error {
	return func(w http.ResponseWriter, r io.Reader, d desk) error {
		order, err := d.readOrder(r, c.lineage.Load())
		if order == nil {
			return err
		}
		own, err := c.pledgeFor(order)
		if err != nil {
			return err
		}
		return step(w, order, own)
	}
}

func (c *controller) pledgeFor(order *rescue.Order) (*pb.Pledge, error) {
	c.chores.seal.Lock()
	defer c.chores.seal.Unlock()
	pledges, err := c.folder().Pledges(c.lineage.Load())
	return order.PledgeIn(snapshot.Snapshot{Member: c.signer.ID, Pledges: pledges}), err
}

// entered reports whether the controller knows that the order is in force, and holds its view or a later one.
func (c *controller) entered(order *rescue.Order) bool {
	epoch, latest := order.Roster.Epoch, c.ring.Latest()
	return order.In(c.lineage.Load().InForce(c.status.Load().Newest)) && (c.opened.Epoch >= epoch || latest != nil && latest.Header.Epoch >= epoch)
}

// judge reads the folder, and returns a chore if a check passes on it. The chore checks again, as votes go on until it starts.
func (c *controller) judge(check func(snapshot.Snapshot, time.Time) error, what string, work func(rescue.Folder) error) error {
	if err := c.reading(func(held snapshot.Snapshot) error { return check(held, time.Now()) }); err != nil {
		return err
	}
	folder := c.folder()
	return chore{what: what, work: func() error {
		held, err := folder.Inspect()
		if err == nil {
			err = check(held, time.Now())
		}
		if err != nil {
			return err
		}
		return work(folder)
	}}
}

func (c *controller) seal(w io.Writer, order *rescue.Order, _ io.Reader) error {
	own, err := c.pledgeFor(order)
	if err != nil {
		return err
	}
	if own.GetPromised() || c.entered(order) {
		_, err := w.Write(order.Promise(c.config.Key))
		return err
	}
	return c.judge(order.MaySeal, fmt.Sprintf("be sealed for recovery %.12s", order.Digest()), func(f rescue.Folder) error { return f.SealFor(order) })
}

func (c *controller) consent(w io.Writer, order *rescue.Order, _ io.Reader) (err error) {
	if !c.entered(order) {
		c.chores.seal.Lock()
		err = c.reading(func(held snapshot.Snapshot) error {
			if err := order.MayFollow(held, time.Now()); err != nil {
				return err
			}
			return c.folder().Consent(order, held, c.config.Key, false)
		})
		c.chores.seal.Unlock()
	}
	if err == nil {
		_, err = w.Write(order.Consent(c.config.Key))
	}
	return err
}

func (c *controller) enter(_ io.Writer, order *rescue.Order, r io.Reader) error {
	if c.entered(order) {
		return nil
	}
	var start snapshot.Snapshot
	err := c.judge(order.MayEnter, fmt.Sprintf("enter recovery %.12s", order.Digest()), func(f rescue.Folder) error { return f.Recover(order, start, true) })
	due, ok := errors.AsType[chore](err)
	if !ok {
		return err
	}
	views := c.chores.views
	select {
	case views <- struct{}{}:
	default:
		return errBusy
	}
	source, err := snapshot.Read(r)
	if err == nil {
		start, err = order.Start(source)
	}
	if err != nil {
		<-views
		return err
	}
	return chore{what: due.what, work: func() error {
		defer func() { <-views }()
		return due.work()
	}}
}

// tellIfEntered lets a desk learn that it is too late to withdraw an order, before anyone renounces it.
func (c *controller) tellIfEntered(w io.Writer, order *rescue.Order, own *pb.Pledge) error {
	return json.NewEncoder(w).Encode(order.In(c.lineage.Load()) || own.GetStance() == pb.Stance_STANCE_CONSENTED)
}

// renounce reads the folder even if the controller has a quorum, but only until it has taken its stance.
func (c *controller) renounce(w io.Writer, order *rescue.Order, own *pb.Pledge) error {
	err := order.CheckWithdrawal()
	if order.In(c.lineage.Load()) || own.GetStance() == pb.Stance_STANCE_CONSENTED {
		err = rescue.ErrEntered
	}
	if err == nil && own.GetStance() != pb.Stance_STANCE_RENOUNCED && order.Follows(c.lineage.Load()) {
		c.chores.seal.Lock()
		err = c.inspect(func(held snapshot.Snapshot) error { return c.folder().Renounce(order, held, c.config.Key) })
		c.chores.seal.Unlock()
	}
	if err == nil {
		_, err = w.Write(order.Renunciation(c.config.Key))
	}
	return err
}

func (c *controller) releaseSeal(_ io.Writer, order *rescue.Order, own *pb.Pledge) error {
	if err := order.CheckRenounced(); err != nil || !own.GetPromised() {
		return err
	}
	folder := c.folder()
	return chore{what: fmt.Sprintf("withdraw recovery %.12s", order.Digest()), work: func() error { return folder.Release(order) }}
}
