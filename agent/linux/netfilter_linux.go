package linux

import (
	"context"
	"encoding/binary"
	"io/fs"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// legacyTables are the files that name the tables of the iptables that came before nftables.
var legacyTables = []string{"ip_tables_names", "ip6_tables_names", "arp_tables_names"}

// netfilter returns the traits that say which packets meet some rule of it. Linux shows nftables only to a process with CAP_NET_ADMIN.
func (k kernel) netfilter() (traits []rule.Trait, _ error) {
	const listChains, headerBytes = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETCHAIN, 4
	for _, name := range legacyTables {
		if tables, _ := fs.ReadFile(k.procNet, name); len(tables) > 0 { // A kernel may have none of them.
			return []rule.Trait{rule.Netfilter}, nil
		}
	}
	err := k.askBy(unix.NETLINK_NETFILTER, listChains, netlink.Dump, make([]byte, headerBytes), func(m netlink.Message) error {
		list, err := attributes(m.Data, headerBytes)
		if err != nil {
			return err
		}
		trait := traitOfChain(m.Data[0], list)
		if m.Header.Flags&netlink.DumpInterrupted != 0 { // It may have left out any chain.
			trait = rule.Netfilter
		}
		if trait != "" && !slices.Contains(traits, trait) {
			traits = append(traits, trait)
		}
		return list.Err()
	})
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
func traitOfChain(family uint8, list *netlink.AttributeDecoder) rule.Trait {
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
		return ""
	case ip && hook == unix.NF_INET_LOCAL_IN:
		return rule.NetfilterAtInput
	}
	return rule.Netfilter
}
