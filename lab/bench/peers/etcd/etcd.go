// Package etcd enters etcd in the comparison, as the reference that tolerates no liar. It only
// stores the reports: it checks no signature and keeps no view.
package etcd

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// The reports that come within batchEvery share a transaction.
	batchEvery = 2 * time.Millisecond
	maxBatch   = 1024
	// An answer is the report's sequence number and digest.
	answerSize = 8 + len(ident.Hash{})
)

type request struct {
	*evidence.Entry
	back *front.Pipe
}

// Run runs a member until ctx ends. Reports reach it by a call in the same process, not by gRPC.
func Run(ctx context.Context, s stage.Stage) error {
	conf, err := s.Config()
	if err != nil {
		return err
	}
	roster := conf.Lineage.Roster()
	self := roster.Member(s.Self)
	member, err := embed.StartEtcd(tuned(s, roster, self))
	if err != nil {
		return err
	}
	defer member.Close()
	server := member.Server
	<-server.ReadyNotify()
	// The first member leads, as in Cairn: its site is the best placed.
	for ; s.Self == 1 && server.Leader() != server.MemberID() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_ = server.MoveLeader(attempt, server.Lead(), uint64(server.MemberID())) // The loop sees whether it worked.
		cancel()
	}

	requests := make(chan request, 1<<16)
	take := func(e *evidence.Entry, back *front.Pipe) { requests <- request{e, back} }
	if err := front.Listen(ctx, transport.NewIdentity(conf.Key), self.SwitchAddress, front.Reports(take)); err != nil {
		return err
	}
	for tick := time.Tick(batchEvery); ctx.Err() == nil; <-tick {
		for len(requests) > 0 {
			batch := make([]request, min(len(requests), maxBatch))
			for i := range batch {
				batch[i] = <-requests
			}
			go store(ctx, server, batch)
		}
	}
	return nil
}

func tuned(s stage.Stage, roster *cert.Roster, self *cert.Member) *embed.Config {
	var members []string
	for _, m := range roster.Members {
		members = append(members, fmt.Sprintf("%s=http://%s", m.Name, s.Via(m.ID, m.ID)))
	}
	c := embed.NewConfig()
	c.Name, c.Dir, c.InitialCluster = self.Name, filepath.Join(s.Dir, self.Name, "etcd"), strings.Join(members, ",")
	c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: self.APIAddress}}
	c.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: s.Via(self.ID, self.ID)}}
	c.ListenClientUrls = nil
	c.AdvertiseClientUrls = []url.URL{{Scheme: "http", Host: self.PeerAddress}}
	c.TickMs, c.ElectionMs = uint(s.Timeout.Milliseconds()/10), uint(s.Timeout.Milliseconds())
	c.LogLevel = "error"
	return c
}

// store commits a batch and answers it. A proposal that was sent to a leader since lost would wait
// for seconds, so it is made again as soon as the leader changes.
func store(ctx context.Context, server *etcdserver.EtcdServer, batch []request) {
	txn := new(etcdserverpb.TxnRequest)
	for _, r := range batch {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(r.Report.Switch)), r.Report.Seq)
		put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: r.Raw}}
		txn.Success = append(txn.Success, &etcdserverpb.RequestOp{Request: put})
	}
	for commit(ctx, server, txn) != nil {
		if time.Sleep(5 * time.Millisecond); ctx.Err() != nil {
			return
		}
	}
	for _, r := range batch {
		answer := append(binary.BigEndian.AppendUint64(make([]byte, 0, answerSize), r.Report.Seq), r.Digest[:]...)
		r.back.Answer(&pb.SwitchRecord{Switch: uint32(r.Report.Switch), Proof: answer})
	}
}

func commit(ctx context.Context, server *etcdserver.EtcdServer, txn *etcdserverpb.TxnRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changed := server.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, err := server.Txn(ctx, txn)
	return err
}

// Checker reads which report a member says that it has stored. There is nothing to prove it by.
func Checker(*cert.Lineage) load.Checker {
	return func(r *pb.SwitchRecord) (load.Answer, error) {
		if len(r.Proof) != answerSize {
			return load.Answer{}, errors.New("the answer names no report")
		}
		return load.Answer{Seq: binary.BigEndian.Uint64(r.Proof), Single: true, Hash: ident.Hash(r.Proof[8:])}, nil
	}
}
