package shield

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	tableName = "cairn"
	// priority comes before that of reassembly and of connection tracking.
	priority = -1000
	// batchRoom holds the messages for thousands of ports, and the kernel's answer to each.
	batchRoom = 16 << 20
)

// table is one of Cairn's, in a form that can be compared. The zero one is absent.
type table struct {
	chains map[string]chain
	// sets has names of devices, in order.
	sets  map[string][]string
	flags uint32
}

type chain struct {
	hook     nftables.ChainHook
	priority nftables.ChainPriority
	policy   nftables.ChainPolicy
	rules    [][]expr.Any
}

type tables map[nftables.TableFamily]table

func (d Device) chainName() string { return fmt.Sprint("device", d.Index) }

func (d drops) tables() tables {
	drop := func(hook nftables.ChainHook, key expr.MetaKey, set string) chain {
		return chain{hook, priority, nftables.ChainPolicyAccept, [][]expr.Any{{
			&expr.Meta{Key: key, Register: 1}, &expr.Lookup{SourceRegister: 1, SetName: set}, &expr.Verdict{Kind: expr.VerdictDrop},
		}}}
	}
	byName := func(in, out nftables.ChainHook) table {
		return table{
			chains: map[string]chain{"taken": drop(in, expr.MetaKeyIIFNAME, "sources"), "sent": drop(out, expr.MetaKeyOIFNAME, "destinations")},
			sets:   map[string][]string{"sources": d.from, "destinations": d.to},
		}
	}
	tapped := table{chains: map[string]chain{}, sets: map[string][]string{}}
	var names []string
	for _, device := range d.tapped {
		names = append(names, device.Name)
		tapped.chains[device.chainName()] = chain{hook: unix.NF_NETDEV_INGRESS, priority: priority, policy: nftables.ChainPolicyDrop}
	}
	for _, device := range d.marked {
		// It comes last, so that no other chain overwrites the mark.
		tapped.chains[device.chainName()] = chain{unix.NF_NETDEV_INGRESS, math.MaxInt32, nftables.ChainPolicyAccept, marking()}
	}
	for _, device := range d.guarded {
		tapped.chains[device.chainName()] = chain{unix.NF_NETDEV_INGRESS, priority, nftables.ChainPolicyAccept, misreadings()}
	}
	slices.Sort(names)
	const arpIn, arpOut, bridgeOut = 0, 1, 4
	return tables{
		nftables.TableFamilyINet:   byName(unix.NF_INET_PRE_ROUTING, unix.NF_INET_POST_ROUTING),
		nftables.TableFamilyARP:    byName(arpIn, arpOut),
		nftables.TableFamilyNetdev: tapped,
		nftables.TableFamilyBridge: {
			chains: map[string]chain{"sent": drop(bridgeOut, expr.MetaKeyOIFNAME, "destinations")}, sets: map[string][]string{"destinations": names},
		},
	}
}

// Raise makes the tables what some ports call for, in one transaction, unless they are.
// It reads the tables before it asks for the ports, so it undoes nothing of a program that has changed the ports and then the tables.
func (h Host) Raise(wanted func() (Ports, error)) (err error) {
	// Another program may change a table or a device between two steps.
	const tries = 4
	for range tries {
		if err = h.raise(wanted); err == nil || errors.Is(err, unix.EPERM) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the switch's own Linux cannot be kept off the adopted ports, which takes nftables and CAP_NET_ADMIN: %w", err)
	}
	return nil
}

func (h Host) raise(wanted func() (Ports, error)) error {
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithNetNSFd(h.fd()), nftables.WithSockOptions(func(c *netlink.Conn) error {
		return errors.Join(c.SetReadBuffer(batchRoom), c.SetWriteBuffer(batchRoom))
	}))
	if err != nil {
		return err
	}
	defer func() { _ = conn.CloseLasting() }()
	have, err := readTables(conn)
	if err != nil {
		return err
	}
	ports, err := wanted()
	if err != nil {
		return err
	}
	devices, err := h.Devices()
	if err != nil {
		return err
	}
	d := ports.drops(devices)
	want := d.tables()
	if reflect.DeepEqual(have, want) {
		return nil
	}
	hooked := map[string]string{}
	for _, device := range slices.Concat(d.tapped, d.marked, d.guarded) {
		hooked[device.chainName()] = device.Name
	}
	for family, t := range want {
		if err := t.write(conn, &nftables.Table{Name: tableName, Family: family}, hooked); err != nil {
			return err
		}
	}
	if err := conn.Flush(); err != nil {
		return err
	}
	return h.forgetAdvertised(slices.DeleteFunc(devices, func(device Device) bool { return !slices.Contains(d.to, device.Name) }))
}

// write queues the table's replacement. The devices of its chains are by the chains' names.
func (t table) write(conn *nftables.Conn, at *nftables.Table, devices map[string]string) error {
	conn.DelTable(conn.AddTable(at))
	conn.AddTable(at)
	var id uint32 // The library would take it from a counter that all goroutines share with no lock.
	for name, members := range t.sets {
		id++
		set := &nftables.Set{Table: at, ID: id, Name: name, KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}
		err := conn.AddSet(set, nil)
		const perMessage = 1024
		for some := range slices.Chunk(members, perMessage) {
			elements := make([]nftables.SetElement, len(some))
			for i, member := range some {
				elements[i].Key = make([]byte, unix.IFNAMSIZ)
				copy(elements[i].Key, member)
			}
			err = errors.Join(err, conn.SetAddElements(set, elements))
		}
		if err != nil {
			return err
		}
	}
	for name, c := range t.chains {
		made := conn.AddChain(&nftables.Chain{
			Table: at, Name: name, Type: nftables.ChainTypeFilter, Hooknum: &c.hook, Priority: &c.priority, Policy: &c.policy, Device: devices[name],
		})
		for _, rule := range c.rules {
			conn.AddRule(&nftables.Rule{Table: at, Chain: made, Exprs: rule})
		}
	}
	return nil
}

func readTables(conn *nftables.Conn) (tables, error) {
	listed, err := conn.ListTables()
	if err != nil {
		return nil, err
	}
	all := tables{}
	for _, at := range listed {
		if at.Name == tableName {
			// One that cannot be read is not as it was written, and is replaced.
			all[at.Family], _ = readTable(conn, at)
		}
	}
	return all, nil
}

func readTable(conn *nftables.Conn, at *nftables.Table) (table, error) {
	t := table{map[string]chain{}, map[string][]string{}, at.Flags}
	chains, err := conn.ListChainsOfTableFamily(at.Family)
	if err != nil {
		return table{}, err
	}
	for _, c := range chains {
		if c.Table.Name != tableName || c.Hooknum == nil || c.Policy == nil {
			continue
		}
		rules, err := conn.GetRules(at, c)
		if err != nil {
			return table{}, err
		}
		found := chain{hook: *c.Hooknum, priority: *c.Priority, policy: *c.Policy}
		for _, r := range rules {
			found.rules = append(found.rules, r.Exprs)
		}
		t.chains[c.Name] = found
	}
	sets, err := conn.GetSets(at)
	if err != nil {
		return table{}, err
	}
	for _, set := range sets {
		elements, err := conn.GetSetElements(set)
		if err != nil {
			return table{}, err
		}
		var names []string
		for _, e := range elements {
			names = append(names, strings.TrimRight(string(e.Key), "\x00"))
		}
		slices.Sort(names)
		t.sets[set.Name] = names
	}
	return t, nil
}
