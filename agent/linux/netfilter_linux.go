package linux

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// legacyTables are the files that name the tables of the iptables that came before nftables.
var legacyTables = []string{"ip_tables_names", "ip6_tables_names", "arp_tables_names"}

// iptables returns a trait if the older iptables has a table. Only root may read their names.
func (k kernel) iptables() ([]foreign.Trait, error) {
	if _, err := fs.Stat(k.procNet, "."); err != nil {
		return nil, err
	}
	for _, name := range legacyTables {
		if tables, err := fs.ReadFile(k.procNet, name); len(tables) > 0 {
			return []foreign.Trait{foreign.Netfilter}, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // A kernel may have none of them.
			return nil, err
		}
	}
	return nil, nil
}

// nftables returns the traits that say which packets meet some rule of it.
func (k kernel) nftables() (traits []foreign.Trait, _ error) {
	const listChains, headerBytes = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETCHAIN, 4
	err := k.dumpBy(unix.NETLINK_NETFILTER, listChains, make([]byte, headerBytes), func(m netlink.Message) error {
		list, err := attributes(m.Data, headerBytes)
		if err != nil {
			return err
		}
		if trait := traitOfChain(m.Data[0], list); trait != 0 && !slices.Contains(traits, trait) {
			traits = append(traits, trait)
		}
		return list.Err()
	})
	if errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EINVAL) { // The kernel has no netlink for netfilter, or no nftables.
		return traits, nil
	}
	return traits, err
}

// watchNftables calls changed whenever a chain may have, until ctx ends.
func (k kernel) watchNftables(ctx context.Context, changed func()) error {
	return k.watch(ctx, unix.NETLINK_NETFILTER, []uint32{unix.NFNLGRP_NFTABLES}, func() error { changed(); return nil }, func(m netlink.Message) error {
		switch uint8(m.Header.Type) {
		case unix.NFT_MSG_NEWSETELEM, unix.NFT_MSG_DELSETELEM, unix.NFT_MSG_NEWGEN: // A list of addresses may change all the time.
		default:
			changed()
		}
		return nil
	})
}

// traitOfChain returns none for a chain that no hook calls, that is empty and accepts, or that sees only the router's own packets leave.
func traitOfChain(family uint8, list *netlink.AttributeDecoder) foreign.Trait {
	const accept = 1
	hook, hooked, acts := uint32(0), false, false
	for list.ByteOrder = binary.BigEndian; list.Next(); {
		switch list.Type() {
		case unix.NFTA_CHAIN_POLICY:
			acts = list.Uint32() != accept || acts
		case unix.NFTA_CHAIN_USE: // Nothing may jump to a hook's chain, so this counts its rules.
			acts = list.Uint32() > 0 || acts
		case unix.NFTA_CHAIN_HOOK:
			list.Nested(func(of *netlink.AttributeDecoder) error {
				for hooked = true; of.Next(); {
					if of.Type() == unix.NFTA_HOOK_HOOKNUM {
						hook = of.Uint32()
					}
				}
				return nil
			})
		}
	}
	switch ip := family == unix.NFPROTO_INET || family == unix.NFPROTO_IPV4 || family == unix.NFPROTO_IPV6; {
	case !hooked || !acts || ip && hook == unix.NF_INET_LOCAL_OUT:
		return 0
	case ip && hook == unix.NF_INET_LOCAL_IN:
		return foreign.NetfilterAtInput
	}
	return foreign.Netfilter
}
