package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/volume"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Identify finds a controller in the newest roster of its trust file.
func Identify(conf *config.Controller) (*cert.Member, error) {
	roster := conf.Lineage.Roster()
	self := roster.WithKey(conf.Key.Public().Array())
	switch {
	case self == nil:
		return nil, fmt.Errorf("%s does not list %s among the controllers of epoch %d: "+
			"a new controller needs a trust file from after the change that adds it, and a removed one cannot return under its old key",
			conf.Trust, conf.Key.Public(), roster.Epoch)
	case self.Name != conf.Name:
		return nil, fmt.Errorf("the configuration names %q, but its key is that of %q", conf.Name, self.Name)
	}
	return self, nil
}

// open loads the data folder, and brings it and the trust file to the newer of their epochs.
// A folder that was sealed by hand does not open. One that was sealed for a signed order does, and its controller casts no vote.
func (c *controller) open() (*store.Store, durable.State, error) {
	// On a bare mount point it would lose its memory for nothing, or find an old copy there.
	note := volume.Note{Dir: c.config.DataDir, Trust: c.config.Trust}
	if err := note.Check(); err != nil {
		return nil, durable.State{}, err
	}
	f := c.folder()
	s, state, err := f.Open()
	if err != nil {
		return nil, state, err
	}
	if state, err = reconcile(s, state, c.config, c.signer.ID); err == nil {
		c.sealedUntil, err = f.Settle(state.Lineage)
	}
	if err != nil {
		return nil, state, errors.Join(err, s.Close())
	}
	point, err := volume.Of(c.config.DataDir)
	if err == nil {
		err = note.Save(point)
	}
	if err != nil {
		c.log.Warn("cannot note the data folder's volume, so the next start may not miss it", "error", err)
	}
	c.opened = durable.Place{Epoch: state.Head.Header.Epoch, Height: state.Head.Header.Height}
	go c.warm(state.Head.View) // It holds nothing that a stop must wait for.
	return s, state, nil
}

// showInterim gives readers the last certified version of a survivor whose new epoch has no block yet.
func (c *controller) showInterim(state durable.State) {
	if head, err := c.folder().Interim(state); err != nil {
		c.log.Warn("cannot show the version from before the recovery", "error", err)
	} else if head.View != nil {
		c.ring.Add(time.Now(), prove([]replica.Commit{{Head: head}})...)
	}
}

func reconcile(s *store.Store, state durable.State, conf *config.Controller, self ident.Member) (durable.State, error) {
	// An order that may have been abandoned moves nobody. Its new members have no other epoch to wait in.
	file := conf.Lineage.InForce(state.Head.Certificate)
	lineage, err := state.Lineage.Join(file)
	if err == nil && lineage.Roster().Member(self) == nil {
		file = conf.Lineage
		lineage, err = state.Lineage.Join(file)
	}
	stored, trusted := state.Lineage.Roster().Epoch, file.Roster().Epoch
	switch {
	case err != nil:
		return state, fmt.Errorf("%s and %s list different controllers: %w", conf.Trust, conf.DataDir, err)
	case stored > trusted:
		_ = config.SaveTrust(conf.Trust, state.Lineage) // keepTrust tries again, and logs a failure.
		return state, nil
	case stored == trusted:
		return state, nil
	}
	if err := lineage.Binds(state.Lineage, self, state.Memory, state.Head.Header); err != nil {
		return state, fmt.Errorf("%s: %w; put back the trust file of the running cluster, or run 'cairnctl recover apply' with --accept-loss", conf.Trust, err)
	}
	var records []*pb.Record
	for _, change := range lineage.Since(stored) {
		records = append(records, &pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	}
	state, err = durable.Fold(state, records)
	if err != nil {
		return state, fmt.Errorf("%s: %w", conf.Trust, err)
	}
	return state, cmp.Or(s.Append(records), s.Sync())
}
