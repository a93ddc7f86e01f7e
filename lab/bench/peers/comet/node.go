// Package comet enters CometBFT in the comparison: the library's own node, with Cairn's evidence
// checks and view as its application. lab/docs/peers.md lists what it is spared.
package comet

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
)

// turns gives each member's place in the rotation of proposers. Neighbours are mostly in one site,
// and the two members that are stopped, the first and second, are not neighbours.
var turns = [stage.Nodes]int{0, 2, 1, 3, 4, 5, 6}

// Run runs a validator until ctx ends.
func Run(ctx context.Context, s stage.Stage) error {
	cores.KeepSpareThreads()
	conf, err := s.Config()
	if err != nil {
		return err
	}
	p, err := s.Plan()
	if err != nil {
		return err
	}
	roster, id := p.Roster(), transport.NewIdentity(conf.Key)
	self := roster.Member(s.Self)
	peers := slices.DeleteFunc(slices.Clone(roster.Members), func(m cert.Member) bool { return m.ID == s.Self })

	pool := newPool(view.Genesis(p))
	for range cores.Count() {
		go pool.verify(ctx)
	}
	h := &home{pool: pool, relay: new(relay), ways: map[ident.Switch]way{}}
	go h.relay.run(ctx, id, s.Sites(roster).Dialer(self.Site), peers)
	if err := cmp.Or(front.Listen(ctx, id, self.PeerAddress, pool.receive), front.Listen(ctx, id, self.SwitchAddress, front.Reports(h.take))); err != nil {
		return err
	}

	c, key := tuned(s.Timeout), keyOf(s.Self)
	c.SetRoot(filepath.Join(s.Dir, self.Name, "comet"))
	config.EnsureRoot(c.RootDir)
	c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+self.APIAddress, dialList(s, self, peers)
	// The signer keeps no file of its own, which saves a sync for each vote. The log is still synced.
	signer := types.NewMockPVWithParams(key, false, false)
	n, err := node.NewNode(ctx, c, signer, &p2p.NodeKey{PrivKey: key},
		proxy.NewConnSyncLocalClientCreator(newApp(pool, h.saved)),
		func() (node.ChecksummedGenesisDoc, error) { return genesis(p), nil },
		config.DefaultDBProvider, node.DefaultMetricsProvider(c.Instrumentation),
		log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()))
	if err != nil {
		return err
	}
	if err := n.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	return n.Stop()
}

func tuned(timeout time.Duration) *config.Config {
	c := config.DefaultConfig()
	c.DBBackend = "pebbledb"
	c.RPC.ListenAddress = ""
	c.Mempool.Type = config.MempoolTypeNop
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.Consensus.TimeoutPropose, c.Consensus.TimeoutProposeDelta = timeout, timeout/4
	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrevoteDelta = 10*time.Millisecond, 10*time.Millisecond
	c.Consensus.TimeoutPrecommit, c.Consensus.TimeoutPrecommitDelta = time.Millisecond, 10*time.Millisecond
	c.Consensus.TimeoutCommit = 0
	c.Consensus.PeerGossipSleepDuration = time.Millisecond

	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.FlushThrottleTimeout = 0
	c.P2P.SendRate, c.P2P.RecvRate = 1<<30, 1<<30
	c.P2P.MaxPacketMsgPayloadSize = 1 << 17
	c.P2P.PersistentPeersMaxDialPeriod = 100 * time.Millisecond
	return c
}

// keyOf returns a member's key. Validators of equal power propose in the order of their addresses.
func keyOf(m ident.Member) ed25519.PrivKey {
	var all []ed25519.PrivKey
	for i := range stage.Nodes {
		all = append(all, ed25519.GenPrivKeyFromSecret([]byte{byte(i)}))
	}
	slices.SortFunc(all, func(a, b ed25519.PrivKey) int { return bytes.Compare(a.PubKey().Address(), b.PubKey().Address()) })
	return all[turns[m-1]]
}

// dialList names the peers with lower numbers, so that each pair has one connection.
func dialList(s stage.Stage, self *cert.Member, peers []cert.Member) string {
	var list []string
	for _, peer := range peers[:self.ID-1] {
		address := s.Via(self.ID, peer.ID)
		if s.RoundTrips.Between(self.Site, peer.Site) == 0 {
			address = peer.APIAddress
		}
		list = append(list, fmt.Sprintf("%s@%s", p2p.PubKeyToID(keyOf(peer.ID).PubKey()), address))
	}
	return strings.Join(list, ",")
}

func genesis(p *plan.Plan) node.ChecksummedGenesisDoc {
	doc := &types.GenesisDoc{ChainID: "peers", GenesisTime: time.UnixMicro(p.Founded()), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = 32 << 20
	for _, m := range p.Roster().Members {
		key := keyOf(m.ID).PubKey()
		doc.Validators = append(doc.Validators, types.GenesisValidator{Address: key.Address(), PubKey: key, Power: 1, Name: m.Name})
	}
	sum := p.Hash()
	return node.ChecksummedGenesisDoc{GenesisDoc: doc, Sha256Checksum: sum[:]}
}
