package pipeline

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// nextHop starts to read a hop.
func nextHop() actions { return actions{code.Load(0), Read.next()} }

// tryBackups is the one place where a miss leads on. A flow of [Backup] ends in an exit, so a packet takes at most one of the ways.
func tryBackups() actions {
	return actions{
		Backup.next(),
		code.Load(0), resume.MoveTo(cursor), Backup.next(),
		lastResort.MoveTo(outPort), Send.next(),
	}
}

// readFlows move the cursor, and deal with a header that is used up.
func readFlows() (flows []openflow.Flow) {
	read := func(ethType uint16, room int, nibble func(int) openflow.Bits) {
		for n := range room {
			flows = append(flows, Read.permit(match{ofType(ethType), address{}.with(cursor, uint64(n+1)).field()},
				code.Low(12).MoveTo(code.Run(4, 12)), nibble(n).MoveTo(code), cursor.Load(uint64(n)), Choose.next()))
		}
	}
	read(openflow.TypeNSH, wrapperRoom, nshNibble)
	read(openflow.TypeMPLS, labelRoom, labelNibble)

	usedUp := func(ethType uint16, wrapping uint64) match {
		return match{code.Is(0), ofType(ethType), address{}.with(cursor, 0).with(wraps, wrapping).field()}
	}
	return append(flows,
		Read.permit(usedUp(openflow.TypeMPLS, 1), openflow.Decap(openflow.NextHeader), openflow.Decap(openflow.Ethernet), Read.next()),
		Read.permit(usedUp(openflow.TypeNSH, 1).With(openflow.NSHNext.Is(openflow.NextIsEthernet)),
			slices.Concat(actions{openflow.NSHIndex.Bits().Low(cursorBits).MoveTo(resume)}, popNSH(), actions{Read.next()})...),
		Read.permit(usedUp(openflow.TypeNSH, 0).With(lookingAhead.Is(0)), Arrive.next()),
		Read.permit(usedUp(openflow.TypeNSH, 0).With(lookingAhead.Is(1)), tryBackups()...))
}

// codeFlows go on reading a code that is not whole yet, and turn to the backups once the hop after a failed one is.
func codeFlows() (flows []openflow.Flow) {
	partial := [][2]uint64{{firstMedium >> 4, 0xf}, {firstLong >> 8, 0xff}, {firstLong >> 4, 0xfff}}
	for _, r := range partial {
		for _, f := range between(code, r[0], r[1]) {
			flows = append(flows, Choose.permit(match{f}, Read.next()))
		}
	}
	whole := [][2]uint64{
		{firstShort, codeOf(segment.MaxShortAdjacency)}, {firstMedium, codeOf(segment.MaxMediumAdjacency)}, {firstLong, codeOf(segment.MaxAdjacency)},
	}
	for _, r := range whole {
		for _, f := range between(code, r[0], r[1]) {
			flows = append(flows, Choose.permit(match{f, lookingAhead.Is(1)}, tryBackups()...))
		}
	}
	return flows
}

// deadEndFlows take a packet whose adjacency has no live link, unless a [standIn] does. One that is on a backup takes no other.
func deadEndFlows() []openflow.Flow {
	dead := func(backup uint64) match {
		return match{outPort.Is(openflow.NoLivePort), address{}.with(onBackup, backup).field()}
	}
	return []openflow.Flow{
		Send.permit(dead(0), append(actions{Backup.next(), code.MoveTo(failed), cursor.MoveTo(resume), lookingAhead.Load(1)}, nextHop()...)...),
		Send.permit(dead(1), lastResort.MoveTo(outPort), Send.next()),
	}
}

// adjacencyParts choose among each adjacency's links.
func (c *Compiler) adjacencyParts() (parts []Part) {
	members := map[segment.Adjacency][]string{}
	for _, m := range c.sw.Table.Members {
		members[m.Adjacency] = m.Ports
	}
	for _, a := range slices.Sorted(maps.Keys(c.sw.Adjacencies)) {
		if a == 0 || a > segment.MaxAdjacency {
			continue
		}
		var links []Link
		part := Part{Ports: slices.Sorted(slices.Values(c.sw.Adjacencies[a]))}
		only, narrowed := members[a]
		for _, name := range part.Ports {
			if l := c.link(name); l.carries() && l.Health != Down && (!narrowed || slices.Contains(only, name)) {
				links = append(links, l)
			}
		}
		read := match{code.Is(codeOf(a)), lookingAhead.Is(0)}
		if len(links) < 2 {
			part.Flows = append(part.Flows, Choose.permit(read, choose(links)...))
		}
		for hash := 0; len(links) >= 2 && hash < 1<<entropyBits; hash++ {
			part.Flows = append(part.Flows, Choose.permit(read.With(address{}.with(spread, uint64(hash)).field()), choose(preference(links, hash))...))
		}
		if i := slices.IndexFunc(links, func(l Link) bool { return l.Health == Up }); i >= 0 {
			part.Flows = append(part.Flows, standIn(a, links[i]))
		}
		parts = append(parts, part)
	}
	return parts
}

// standIn keeps an adjacency's packets off its backups, on a link that works though its BFD is down. Only a running agent knows that,
// so the flow lapses, and the agent writes it again. Between the two the packets take the backups.
func standIn(a segment.Adjacency, l Link) openflow.Flow {
	f := Backup.permit(match{failed.Is(0), code.Is(codeOf(a))}, outPort.Load(uint64(l.Number)), Send.next(), openflow.Exit())
	f.HardTimeout = standInSeconds
	return f
}

const standInSeconds = 2

// preference orders parallel links for the flows with one hash. The flows of a link that fails are spread over the others.
func preference(links []Link, hash int) []Link {
	first := hash % len(links)
	others := slices.Concat(links[first+1:], links[:first])
	second := hash / len(links) % len(others)
	return slices.Concat(links[first:first+1], others[second:], others[:second])
}

// choose picks the first link that is live. The first of all is the last resort: a bridge that stalls loses all its BFD sessions
// at once, though its links work.
func choose(links []Link) actions {
	if len(links) == 0 {
		return actions{outPort.Load(openflow.NoLivePort), lastResort.Load(0), Send.next()}
	}
	numbers := make([]openflow.PortNumber, len(links))
	for i, l := range links {
		numbers[i] = l.Number
	}
	return actions{outPort.LoadFirstLive(numbers...), lastResort.Load(uint64(numbers[0])), Send.next()}
}

// BackupFlows returns a backup's flows, which depend on nothing else but the kind of datapath.
//
// Linux cannot cut a packet into segments once it has MPLS round a frame. So there a leg's first switch, which gets such packets
// from hosts and from cards that merge them, uses NSH if one header holds the backup.
func (c *Compiler) BackupFlows(b *segment.Backup) ([]openflow.Flow, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	var next uint64
	if b.Next != 0 {
		next = codeOf(b.Next)
	}
	var spend actions
	if b.Class.Once() {
		spend = actions{class.Load(uint64(segment.Unprotected))}
	}
	turn := func(push actions, more ...openflow.Field) openflow.Flow {
		return Backup.permit(
			append(more, failed.Is(codeOf(b.Failed)), code.Is(next), ofType(openflow.TypeNSH), address{}.with(class, uint64(b.Class)).field()),
			slices.Concat(spend, leaveHeader(), push, actions{lookingAhead.Load(0)}, nextHop(), actions{openflow.Exit()})...)
	}
	if !c.sw.Kernel || b.Hops.Size() > wrapperRoom {
		return []openflow.Flow{turn(pushBackup(b.Hops))}, nil
	}
	return []openflow.Flow{turn(pushBackup(b.Hops), startsLeg.Is(0)), turn(pushNSHBackup(b.Hops), startsLeg.Is(1))}, nil
}
