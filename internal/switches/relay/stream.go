package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// chunk is the most data in a frame, which then stays under 512 bytes.
	chunk = 440
	// window is how many frames of a stream may be under way.
	window = 6
	// A frame is sent again after resendAfter, which doubles. After maxResends the stream's parcels are given up.
	resendAfter, maxResends = 200 * time.Millisecond, 3
	// A link takes pollRate bytes of polls a second, and answerRate of answers. A frame counts as a full one.
	pollRate, answerRate = 512 << 10, 1 << 20
	// lengthSize is that of the number before each parcel.
	lengthSize = 4
)

// pipe is a link's two streams of one kind of parcel. It mends loss at each hop, since a decision may have
// hundreds of frames, and a ring dozens of links.
type pipe struct {
	out sender
	in  receiver
}

// sender has a stream's bytes from taken on.
type sender struct {
	stream, taken uint64
	waiting       []byte
	// large has the parcels that small ones overtake, as they join the stream only when that runs dry. behind is their size.
	large  [][]byte
	behind int
	// ends has the offset after each frame that is under way.
	ends     []uint64
	resendAt time.Time
	resends  int
}

// receiver has the bytes of a stream that make no whole parcel yet.
type receiver struct {
	stream, taken uint64
	partial       []byte
	// early has the last few frames that came before their turn.
	early []*pb.RelayFrame
	// heard is the stream of a frame that has yet to be acknowledged, or 0.
	heard uint64
	// largest bounds a parcel.
	largest int
	pace    *rate.Limiter
}

func newPipe(largest, bytesPerSecond int) pipe {
	return pipe{in: receiver{largest: largest, pace: rate.NewLimiter(rate.Limit(bytesPerSecond), bytesPerSecond)}}
}

func (p *pipe) size() int { return p.out.size() + len(p.in.partial) }

func (s *sender) size() int { return len(s.waiting) + s.behind }

func (s *sender) add(parcel *pb.RelayParcel) {
	raw, _ := parcel.MarshalVT() // It never fails.
	raw = append(binary.BigEndian.AppendUint32(nil, uint32(len(raw))), raw...)
	if len(parcel.Content) > smallParcel && s.size() > 0 {
		s.large, s.behind = append(s.large, raw), s.behind+len(raw)
	} else {
		s.waiting = append(s.waiting, raw...)
	}
}

func (s *sender) acknowledged(stream, taken uint64) {
	switch {
	case stream != s.stream:
	case taken == 0 && s.taken > 0 && s.resends > 0: // The neighbour has restarted. Before a resend, this may just be a late word.
		*s = sender{}
	case taken > s.taken && taken-s.taken <= uint64(len(s.waiting)):
		if s.waiting = s.waiting[taken-s.taken:]; len(s.waiting) == 0 {
			s.waiting = nil
		}
		s.taken, s.resends, s.resendAt = taken, 0, time.Time{}
		s.ends = slices.DeleteFunc(s.ends, func(end uint64) bool { return end <= taken })
	}
}

// frames returns the data that may go now. After a loss that is one frame, so a neighbour that has stalled gets few.
func (s *sender) frames(now time.Time, random *rand.Rand) (frames []*pb.RelayFrame) {
	if due(now, s.resendAt) {
		s.ends, s.resendAt = nil, time.Time{}
		if s.resends++; s.resends > maxResends {
			*s = sender{}
		}
	}
	if len(s.large) > 0 && len(s.waiting) < window*chunk {
		s.waiting, s.behind = append(s.waiting, s.large[0]...), s.behind-len(s.large[0])
		s.large = slices.Delete(s.large, 0, 1)
	}
	for len(s.ends) == 0 || len(s.ends) < window && s.resends == 0 {
		from := s.taken
		if len(s.ends) > 0 {
			from = s.ends[len(s.ends)-1]
		}
		rest := s.waiting[from-s.taken:]
		if len(rest) == 0 {
			break
		}
		if s.stream == 0 {
			s.stream = random.Uint64() | 1
		}
		data := rest[:min(len(rest), chunk)]
		frames, s.ends = append(frames, &pb.RelayFrame{Stream: s.stream, Offset: from, Data: data}), append(s.ends, from+uint64(len(data)))
	}
	if len(s.ends) > 0 && s.resendAt.IsZero() {
		s.resendAt = now.Add(resendAfter << s.resends)
	}
	return frames
}

// take returns the parcels that a frame completes.
func (r *receiver) take(now time.Time, f *pb.RelayFrame) (parcels []*pb.RelayParcel) {
	if len(f.Data) == 0 || !r.pace.AllowN(now, chunk) {
		return nil
	}
	if r.heard = f.Stream; f.Stream != r.stream && f.Offset == 0 {
		r.stream, r.taken, r.partial = f.Stream, 0, nil
	}
	r.early = append(r.early, f)
	inTurn := func(f *pb.RelayFrame) bool { return f.Stream == r.stream && f.Offset <= r.taken }
	for i := slices.IndexFunc(r.early, inTurn); i >= 0; i = slices.IndexFunc(r.early, inTurn) {
		data := r.early[i].Data
		data = data[min(r.taken-r.early[i].Offset, uint64(len(data))):]
		r.partial, r.taken, r.early = append(r.partial, data...), r.taken+uint64(len(data)), slices.Delete(r.early, i, i+1)
	}
	if len(r.early) > window {
		r.early = slices.Delete(r.early, 0, 1)
	}
	for len(r.partial) >= lengthSize {
		size, rest := int64(binary.BigEndian.Uint32(r.partial)), r.partial[lengthSize:]
		if size > int64(r.largest) {
			r.stream, r.partial = 0, nil
		}
		if size > int64(len(rest)) || r.stream == 0 {
			break
		}
		var p pb.RelayParcel
		if p.UnmarshalVT(rest[:size]) == nil && len(p.Path) <= MaxHops {
			parcels = append(parcels, &p)
		}
		r.partial = slices.Clone(rest[size:])
	}
	return parcels
}

// frames returns what the pipe has to send, with any acknowledgement in the first.
func (p *pipe) frames(now time.Time, random *rand.Rand) []*pb.RelayFrame {
	frames := p.out.frames(now, random)
	if r := &p.in; r.heard != 0 {
		if len(frames) == 0 {
			frames = append(frames, new(pb.RelayFrame))
		}
		if frames[0].TakenStream = r.heard; r.heard == r.stream {
			frames[0].Taken = r.taken
		}
		r.heard = 0
	}
	return frames
}

func due(now, t time.Time) bool { return !t.IsZero() && !now.Before(t) }
