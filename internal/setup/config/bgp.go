package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// BGPPeer configures a session by which a mirror sends its topology as BGP-LS.
type BGPPeer struct {
	Address netip.AddrPort
	// LocalAddress is where to call from. If it is zero, the kernel chooses.
	LocalAddress    netip.Addr
	RouterID        netip.Addr
	LocalAS, PeerAS uint32
	// Password, unless it is empty, is the key for TCP MD5 signatures.
	Password string
	// ProtocolID and InstanceID name the topology's source, as in RFC 9552.
	ProtocolID uint8
	InstanceID uint64
	// StaleAfter is how long the view may be stale before the session ends.
	StaleAfter time.Duration
}

const (
	bgpPort     = 179
	maxPassword = 80
	// defaultStaleSeconds outlasts a change of leader, after which a peer should not have to learn the whole network again.
	defaultStaleSeconds = 5

	isisLevel1, isisLevel2, direct, static = 1, 2, 4, 5
)

type bgpFile struct {
	// The IP address of a peer to send the topology to. Required.
	Peer netip.Addr `toml:"peer"`
	// Its TCP port. Default: 179
	Port uint16 `toml:"port"`
	// The address to call from, if not the kernel's choice.
	LocalAddress netip.Addr `toml:"local_address"`
	// This mirror's BGP identifier. Required.
	RouterID netip.Addr `toml:"router_id"`
	// This mirror's AS number. Required.
	LocalAS uint32 `toml:"local_as"`
	// The peer's AS number, if it differs.
	PeerAS uint32 `toml:"peer_as"`
	// A file with the key for TCP MD5 signatures, of up to 80 bytes.
	PasswordFile string `toml:"password_file"`
	// The source to name: 1 or 2 for a level of IS-IS, 4 for direct or 5 for static. Default: 2
	ProtocolID uint8 `toml:"protocol_id"`
	// Keeps this topology apart from that of an IGP. Default: 0
	InstanceID uint64 `toml:"instance_id"`
	// How long the view may be stale before the session ends and the peer drops its routes. Default: 5
	StaleSeconds *uint32 `toml:"stale_seconds"`
}

func (f bgpFile) peer(path string) (BGPPeer, error) {
	p := BGPPeer{
		Address: netip.AddrPortFrom(f.Peer, cmp.Or(f.Port, bgpPort)), LocalAddress: f.LocalAddress, RouterID: f.RouterID,
		LocalAS: f.LocalAS, PeerAS: cmp.Or(f.PeerAS, f.LocalAS), ProtocolID: cmp.Or(f.ProtocolID, isisLevel2), InstanceID: f.InstanceID,
		StaleAfter: time.Duration(*cmp.Or(f.StaleSeconds, new(uint32(defaultStaleSeconds)))) * time.Second,
	}
	switch {
	case !f.Peer.IsValid() || f.Peer.IsUnspecified():
		return p, errors.New(`give the peer's IP address, as in peer = "192.0.2.7"`)
	case f.LocalAddress.IsValid() && f.LocalAddress.Is4() != f.Peer.Is4():
		return p, errors.New("peer and local_address must both be IPv4, or both IPv6")
	case !f.RouterID.Is4() || f.RouterID.IsUnspecified():
		return p, errors.New(`give this mirror's BGP identifier, as in router_id = "192.0.2.1"`)
	case f.LocalAS == 0:
		return p, errors.New("give this mirror's AS number, as in local_as = 65000")
	case !slices.Contains([]uint8{isisLevel1, isisLevel2, direct, static}, p.ProtocolID):
		return p, errors.New("protocol_id must be 1 or 2 (IS-IS), 4 (direct) or 5 (static)")
	case f.PasswordFile == "":
		return p, nil
	}
	text, err := readText(beside(path, f.PasswordFile, ""))
	if p.Password = strings.TrimRight(string(text), "\r\n"); err == nil && (p.Password == "" || len(p.Password) > maxPassword) {
		err = fmt.Errorf("the password in %s must have 1 to %d bytes", f.PasswordFile, maxPassword)
	}
	return p, err
}

func bgpPeers(path string, tables []bgpFile) (peers []BGPPeer, _ error) {
	for i, table := range tables {
		p, err := table.peer(path)
		if err == nil && slices.ContainsFunc(peers, func(q BGPPeer) bool { return q.Address == p.Address }) {
			err = fmt.Errorf("%s is listed twice", p.Address)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: [[bgp_ls]] number %d: %w", path, i+1, err)
		}
		peers = append(peers, p)
	}
	return peers, nil
}
