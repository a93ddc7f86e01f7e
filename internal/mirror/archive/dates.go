package archive

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Block time falls when wrong clocks are put right, so a span of time may lie in several stretches of the log, and no search by
// halves finds them. They are found from the date of each frame's first block.

// period is the times from since up to until, in microseconds since 1970.
type period struct{ since, until int64 }

func (p period) has(time int64) bool { return p.meets(time, time) }

// meets reports whether it has any time between two.
func (p period) meets(a, b int64) bool { return min(a, b) < p.until && max(a, b) >= p.since }

// dated is a frame, and the time of its first block.
type dated struct {
	frame
	time int64
	// in is the index of its log among the files.
	in int
}

// calendar sums up the dates of a log's frames, up to a version.
type calendar struct {
	end              uint64
	earliest, latest int64
	// ends has the first and the last frame, and those on both sides of each fall.
	ends []dated
}

// leg is what one walk covers: from a version that the files up to one lead to, until it has seen another.
type leg struct {
	in         int
	start, end uint64
}

// legs returns those with the versions of a period, in order. If there are none, it returns the one where the period would be.
func (a *Archive) legs(files []file, l *cert.Lineage, p period) (found []leg, _ error) {
	frames := []dated{{frame: frame{header: header{First: files[0].version + 1}}, time: math.MinInt64}}
	var highest uint64
	for in, f := range files {
		dates, err := a.dates(f, p)
		if err != nil {
			return nil, err
		}
		h, _ := a.survey.of(f)
		for i, d := range dates {
			if d.in = in; d.First > l.LastKept(h.epoch) || d.First < frames[0].First {
				continue
			}
			if i == 0 && d.First <= highest { // A patch stands in for the frames that it repeats: no walk reaches those past damage.
				last := min(dates[len(dates)-1].Last, h.end, l.LastKept(h.epoch))
				frames = slices.DeleteFunc(frames, func(e dated) bool { return e.BodySize != 0 && e.First >= d.First && e.First <= last })
			}
			frames, highest = append(frames, d), max(highest, d.First)
		}
	}
	slices.SortStableFunc(frames, func(d, e dated) int { return cmp.Compare(d.First, e.First) })
	frames = append(frames, dated{frame: frame{header: header{First: newest}}, time: math.MaxInt64})
	mayHold := func(i int) bool {
		return i == len(frames)-2 || frames[i+1].time < frames[i].time || p.meets(frames[i].time, frames[i+1].time)
	}
	var passing leg
	for next := 0; next < len(frames)-1; next++ {
		first := next
		for next < len(frames)-1 && mayHold(next) {
			next++
		}
		if next == first {
			continue
		}
		s, hit, err := a.legOf(files, frames[first:next], p)
		if err != nil {
			return nil, err
		}
		if s.end = frames[next].First; hit {
			found = append(found, s)
		} else if frames[first].time < p.since && frames[next].time >= p.since {
			passing = s
		}
	}
	if found == nil {
		found = []leg{passing}
	}
	return found, nil
}

// legOf starts at the last version of some frames that comes before a period. It reports whether any is in that.
func (a *Archive) legOf(files []file, frames []dated, p period) (s leg, hit bool, err error) {
	s = leg{in: frames[0].in, start: frames[0].First - 1}
	for i, early := 0, true; i < len(frames) && !hit && err == nil; i++ {
		if frames[i].BodySize == 0 { // It stands for the archive's start.
			continue
		}
		err = a.readLog(files[frames[i].in], func(r logReader) error {
			c, err := r.content(frames[i].frame)
			for _, b := range c.blocks {
				if early = early && i == 0 && b.header.Time < p.since; early {
					s.start = b.header.Version()
				}
				hit = hit || p.has(b.header.Time)
			}
			return unlessDamaged(err)
		})
	}
	return s, hit, err
}

// dates returns a log's frames, or only its ends if all lie to one side of a period.
func (a *Archive) dates(f file, p period) (dates []dated, _ error) {
	if f.kind != logKind {
		return nil, nil
	}
	h, err := a.extent(f)
	if err != nil || h.epoch == 0 { // A log with no sound frame must not stand in for its repair.
		return nil, err
	}
	if known, ok := a.calendars.Load(f); ok {
		if c := known.(calendar); c.end == h.end && !p.meets(c.earliest, c.latest) {
			return c.ends, nil
		}
	}
	c := calendar{end: h.end, earliest: math.MaxInt64, latest: math.MinInt64}
	err = a.readLog(f, func(r logReader) error {
		for _, f := range r.frames {
			if time, ok := r.date(f); ok {
				dates, c.earliest, c.latest = append(dates, dated{frame: f, time: time}), min(c.earliest, time), max(c.latest, time)
			}
		}
		return nil
	})
	if err != nil || dates == nil {
		return nil, err
	}
	for i, d := range dates {
		if i == 0 || i == len(dates)-1 || d.time < dates[i-1].time || dates[i+1].time < d.time {
			c.ends = append(c.ends, d)
		}
	}
	if a.calendars.Store(f, c); !p.meets(c.earliest, c.latest) {
		return c.ends, nil
	}
	return dates, nil
}

// date reads the time of a frame's first block, which is the first field of the first field of its body's first field. No checksum
// covers so short a read, but a false date is a damaged frame's, which no walk passes.
func (r logReader) date(f frame) (time int64, ok bool) {
	const depth, mostPerField = 3, 6
	raw := make([]byte, min(f.BodySize, depth*mostPerField+cert.HeaderSize))
	n, _ := r.file.ReadAt(raw, f.offset+int64(f.IndexSize))
	raw = raw[:n]
	var size uint64
	for range 2 * depth { // A tag and a length.
		if size, n = protowire.ConsumeVarint(raw); n < 0 {
			return 0, false
		}
		raw = raw[n:]
	}
	h, err := cert.ParseHeader(raw[:min(size, uint64(len(raw)))])
	return h.Time, err == nil
}
